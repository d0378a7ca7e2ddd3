//! Extracts the definitions and references of each file of a crate. Items under `#[cfg(test)]` are omitted.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{ImplItem, Item, Type, UseTree, Visibility};

/// Returns the content of a path that is relative to `src/`, or `None` if there is no such file.
pub type ReadFile<'a> = &'a dyn Fn(&str) -> Option<String>;

#[derive(Default)]
pub struct Module {
    pub file: String,
    /// Empty for the crate root.
    pub path: Vec<String>,
    /// The name and the path of each import. The name of a glob is `*`.
    pub imports: Vec<(String, Vec<String>)>,
    /// The names in the crate root at which the module's paths start.
    pub root_names: BTreeSet<String>,
    pub type_names: BTreeSet<String>,
    /// The type and the name of each inherent method or constant that is not private.
    pub members: Vec<(String, String)>,
    /// The names in `.name(`, `.name::<` and `::name`.
    pub used_member_names: BTreeSet<String>,
}

/// Follows the `mod` declarations from `lib.rs`.
pub fn parse_crate(read_file: ReadFile) -> Vec<Module> {
    parse_file(&["lib.rs".into()], Vec::new(), read_file)
}

fn parse_file(candidates: &[String], path: Vec<String>, read_file: ReadFile) -> Vec<Module> {
    let source = candidates.iter().find_map(|file| Some((file, read_file(file)?)));
    let (file, text) = source.unwrap_or_else(|| panic!("none of {candidates:?} exists"));
    let syntax = syn::parse_file(&text).unwrap_or_else(|error| panic!("cannot parse {file}: {error}"));
    parse_items(file, path, &syntax.items, read_file)
}

fn parse_items(file: &str, path: Vec<String>, items: &[Item], read_file: ReadFile) -> Vec<Module> {
    let (mut module, mut modules) = (Module { file: file.into(), path, ..Module::default() }, Vec::new());
    for item in items.iter().filter(|item| !is_test_item(item)) {
        match item {
            Item::Mod(child) => {
                let path = [&module.path[..], &[child.ident.to_string()]].concat();
                let files = [".rs", "/mod.rs"].map(|suffix| path.join("/") + suffix);
                modules.extend(match &child.content {
                    Some((_, items)) => parse_items(file, path, items, read_file),
                    None => parse_file(&files, path, read_file),
                });
            }
            Item::Use(import) => module.add_imports(Vec::new(), &import.tree),
            item => {
                module.add_definitions(item);
                module.add_references(item.to_token_stream());
            }
        }
    }
    modules.push(module);
    modules
}

fn is_test_item(item: &Item) -> bool {
    let is_test_attribute = |token: TokenTree| {
        matches!(token, TokenTree::Group(group)
            if group.delimiter() == Delimiter::Bracket && group.to_string().replace(' ', "") == "[cfg(test)]")
    };
    item.to_token_stream().into_iter().any(is_test_attribute)
}

impl Module {
    fn add_path(&mut self, segments: &[String]) {
        let segments = segments.strip_prefix(&["self".into()]).unwrap_or(segments);
        let super_count = segments.iter().take_while(|segment| *segment == "super").count();
        let root_length = match segments.first() {
            Some(first) if first == "crate" => 1,
            _ if super_count > 0 && super_count == self.path.len() => super_count,
            _ => return,
        };
        // An alias of the root exposes all its names, like a glob.
        let name = segments.get(root_length).filter(|name| *name != "self");
        self.root_names.insert(name.map_or("*", String::as_str).into());
    }

    fn add_imports(&mut self, mut path: Vec<String>, tree: &UseTree) {
        let (segment, name) = match tree {
            UseTree::Path(parent) => {
                path.push(parent.ident.to_string());
                return self.add_imports(path, &parent.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.add_imports(path.clone(), tree));
            }
            UseTree::Name(name) => (name.ident.to_string(), name.ident.to_string()),
            UseTree::Rename(alias) => (alias.ident.to_string(), alias.rename.to_string()),
            UseTree::Glob(_) => ("*".into(), "*".into()),
        };
        path.push(segment);
        self.add_path(&path);
        self.imports.push((name, path));
    }

    fn add_definitions(&mut self, item: &Item) {
        match item {
            Item::Struct(item) => _ = self.type_names.insert(item.ident.to_string()),
            Item::Enum(item) => _ = self.type_names.insert(item.ident.to_string()),
            Item::Impl(block) => {
                let Type::Path(self_type) = &*block.self_ty else { return };
                let type_name = &self_type.path.segments.last().expect("a path has a segment").ident;
                for member in &block.items {
                    let (visibility, name) = match member {
                        ImplItem::Fn(method) => (&method.vis, &method.sig.ident),
                        ImplItem::Const(constant) => (&constant.vis, &constant.ident),
                        _ => continue,
                    };
                    if !matches!(visibility, Visibility::Inherited) {
                        self.members.push((type_name.to_string(), name.to_string()));
                    }
                }
            }
            _ => {}
        }
    }

    /// Scans tokens instead of the syntax tree, which omits the arguments of macros.
    fn add_references(&mut self, stream: TokenStream) {
        let tokens: Vec<_> = stream.into_iter().collect();
        let texts: Vec<_> = tokens.iter().map(format_token).collect();
        let texts: Vec<_> = texts.iter().map(String::as_str).collect();
        let mut index = 0;
        while let Some(token) = tokens.get(index) {
            match texts[index..] {
                ["use", next, ..] if next != "<" => {
                    let length = texts[index..].iter().position(|text| *text == ";").expect("an import ends");
                    let tree = tokens[index + 1..index + length].iter().cloned().collect();
                    self.add_imports(Vec::new(), &syn::parse2(tree).expect("the import is valid"));
                    index += length;
                }
                [first @ ("crate" | "super"), ":", ":", ..] => {
                    let mut path = vec![first.to_owned()];
                    while let [_, ":", ":", segment, ..] = texts[index..] {
                        path.push(segment.into());
                        index += 3;
                    }
                    self.add_path(&path);
                    self.used_member_names.extend(path);
                }
                [".", name, "(", ..] | [".", name, ":", ":", ..] | [":", ":", name, ..] => {
                    self.used_member_names.insert(name.into());
                }
                _ => {}
            }
            if let TokenTree::Group(group) = token {
                self.add_references(group.stream());
            }
            index += 1;
        }
    }
}

fn format_token(token: &TokenTree) -> String {
    match token {
        TokenTree::Group(group) if group.delimiter() == Delimiter::Parenthesis => "(".into(),
        TokenTree::Group(_) => String::new(),
        token => token.to_string(),
    }
}
