//! Compares the references of a crate's modules with its layers.

use std::collections::BTreeSet;

use crate::source::{Module, ReadFile, parse_crate};

/// The top-level modules of a crate, highest layer first. The modules of one layer may depend on each other.
pub type Layers = &'static [&'static [&'static str]];

/// Returns one sorted message for each violation.
pub fn list_violations(layers: Layers, read_file: ReadFile) -> Vec<String> {
    let modules = parse_crate(read_file);
    let root = modules.iter().find(|module| module.path.is_empty()).expect("a crate has a root");
    let find_depth = |name: &str| layers.iter().position(|layer| layer.contains(&name));
    let mut violations = BTreeSet::new();
    for name in layers.concat().into_iter().filter(|name| modules.iter().all(|module| module.path != [*name]))
    {
        violations.insert(format!("the listed module {name} does not exist"));
    }
    for (_, path) in root.imports.iter().filter(|(name, _)| name == "*") {
        violations.insert(format!("lib.rs must name what it imports from {}", path.join("::")));
    }
    let mut listed_modules = Vec::new();
    for module in modules.iter().filter(|module| !module.path.is_empty()) {
        let Some(depth) = find_depth(&module.path[0]) else {
            violations.insert(format!("module {} is in no layer", module.path[0]));
            continue;
        };
        listed_modules.push((depth, module));
        for name in &module.root_names {
            let origin = find_origin(root, name);
            if name == "*" {
                violations.insert(format!("{} imports the whole crate root", module.file));
            } else if find_depth(origin).is_some_and(|origin_depth| origin_depth < depth) {
                violations
                    .insert(format!("{} imports crate::{name} from the higher module {origin}", module.file));
            }
        }
    }
    violations.extend(list_upward_calls(&listed_modules));
    violations.into_iter().collect()
}

/// Returns the module or crate from which `root` imports `name`, or else `name`.
fn find_origin<'a>(root: &'a Module, name: &'a str) -> &'a str {
    let mut segments = root.imports.iter().filter(|(other, _)| other == name).flat_map(|(_, path)| path);
    segments.find(|segment| !matches!(segment.as_str(), "crate" | "self")).map_or(name, String::as_str)
}

/// A method that a module adds to a type of a lower layer needs no import. The types of receivers are unknown here, so
/// the layers from that of the type up to that of the method may use no member with the same name.
fn list_upward_calls(modules: &[(usize, &Module)]) -> Vec<String> {
    let mut violations = Vec::new();
    for (depth, owner) in modules {
        for (type_name, name) in &owner.members {
            let definitions = modules
                .iter()
                .filter(|(other, module)| other >= depth && module.type_names.contains(type_name));
            let type_depth = definitions.map(|(depth, _)| *depth).min().unwrap_or(usize::MAX);
            for (caller_depth, caller) in modules {
                if (depth + 1..=type_depth).contains(caller_depth) && caller.used_member_names.contains(name)
                {
                    violations.push(format!(
                        "{} uses {name}, which {} adds to {type_name}",
                        caller.file, owner.file
                    ));
                }
            }
        }
    }
    violations
}
