//! Compares the encodings of a crate's stored and wire types with its file `golden.hex`. See `docs/formats.md`.
//!
//! A line is `ROOT PATH HEX`: the encoding of the type that is registered as `ROOT`, in which `PATH` selects one field or
//! variant at each level, and everything else is zero, empty or absent. An appended field or variant therefore changes no
//! line, and a moved or retyped one does.

mod generator;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

pub use inventory;
use refquorum_types::encoding::{decode_value, encode_value};
use serde::{Deserialize, Serialize};

pub use crate::generator::FixedField;
use crate::generator::{Step, Trace};

const FILE_NAME: &str = "golden.hex";
const APPEND_VARIABLE: &str = "REFQUORUM_APPEND_GOLDEN";

type EncodingResult = Result<Vec<u8>, Box<dyn std::error::Error>>;

/// A type that is stored or sent as a whole value.
#[derive(Clone, Copy)]
pub struct Root {
    name: [&'static str; 2],
    encode_sample: fn(&mut Trace) -> EncodingResult,
}

inventory::collect!(Root);

/// Includes `$type` in the golden-byte test of its crate. `$name` has no spaces, and never changes.
#[macro_export]
macro_rules! register_type {
    ($name:literal, $type:ty) => {
        $crate::inventory::submit!($crate::Root::new::<$type>($name, ""));
    };
}

impl Root {
    pub const fn new<T: Serialize + Deserialize<'static>>(name: &'static str, suffix: &'static str) -> Self {
        Self {
            name: [name, suffix],
            encode_sample: |trace| {
                let bytes = encode_value(&trace.generate_value::<T>()?);
                let is_stable = encode_value(&decode_value::<T>(bytes.clone().leak())?) == bytes;
                if is_stable { Ok(bytes) } else { Err("the decoded value has another encoding".into()) }
            },
        }
    }
}

struct Sample {
    root: String,
    path: String,
    hex: String,
    steps: Vec<Step>,
}

/// One sample for each path through each root.
#[derive(Default)]
pub struct Samples {
    samples: Vec<Sample>,
    type_names: BTreeSet<&'static str>,
}

impl Samples {
    /// Covers the types of [`register_type`] and `other_roots`.
    pub fn from_registry(other_roots: &[Root], fixed_fields: &[FixedField]) -> Self {
        Self::from_roots(
            inventory::iter::<Root>().copied().chain(other_roots.to_vec()).collect(),
            fixed_fields,
        )
    }

    fn from_roots(mut roots: Vec<Root>, fixed_fields: &[FixedField]) -> Self {
        roots.sort_by_key(|root| root.name);
        roots.windows(2).for_each(|pair| assert_ne!(pair[0].name, pair[1].name, "two roots have one name"));
        let mut result = Self::default();
        for Root { name, encode_sample } in roots {
            let (root, mut trace) = (name.concat(), Trace::new(fixed_fields));
            loop {
                let bytes = encode_sample(&mut trace);
                let path =
                    format!(".{}", Vec::from_iter(trace.steps.iter().map(|step| &*step.name)).join("."));
                let bytes = bytes.unwrap_or_else(|error| panic!("invalid sample {root} {path}: {error}"));
                let hex = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
                result.samples.push(Sample { root: root.clone(), path, hex, steps: trace.steps.clone() });
                if !trace.select_next_path() {
                    break;
                }
            }
            result.type_names.extend(trace.type_names);
        }
        result
    }

    /// Panics if a line of the file in `crate_directory` has changed, or if the file lacks a root, field or variant.
    pub fn check_file(&self, crate_directory: &str) {
        let path = Path::new(crate_directory).join(FILE_NAME);
        let text = fs::read_to_string(&path).unwrap();
        let missing_lines = self.list_missing_lines(&text).unwrap_or_else(|changes| {
            panic!(
                "encodings in {} have changed; delete a line only if no release has it:\n{changes}",
                path.display()
            )
        });
        if !missing_lines.is_empty() {
            assert!(
                std::env::var_os(APPEND_VARIABLE).is_some(),
                "{} lacks these lines; run `{APPEND_VARIABLE}=1 cargo test --workspace --lib golden`:\n{missing_lines}",
                path.display()
            );
            fs::write(path, text + &missing_lines).unwrap();
        }
    }

    /// Panics if a type in `source_path` derives `Deserialize`, but is neither in a sample nor in `exempt_names`.
    pub fn check_sources(&self, source_path: impl AsRef<Path>, exempt_names: &[&str]) {
        let path = source_path.as_ref();
        if path.is_dir() {
            let entries = fs::read_dir(path).unwrap();
            return entries.for_each(|entry| self.check_sources(entry.unwrap().path(), exempt_names));
        }
        for name in list_deserialized_types(&fs::read_to_string(path).unwrap()) {
            assert!(
                self.type_names.contains(name) || exempt_names.contains(&name),
                "{name} in {} has no golden bytes; pass it to `refquorum_golden::register_type!`",
                path.display()
            );
        }
    }

    /// The error describes the lines of `text` that have changed.
    fn list_missing_lines(&self, text: &str) -> Result<String, String> {
        let (mut covered_keys, mut changes) = (BTreeSet::new(), String::new());
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let mut words = line.split(' ');
            let [root, path, hex] = [(); 3].map(|()| words.next().unwrap_or_default());
            let mut samples = self.samples.iter().filter(|sample| sample.root == root);
            match samples.clone().find(|sample| sample.path == path) {
                Some(sample) if sample.hex == hex => covered_keys.extend(sample.iterate_keys()),
                Some(sample) => changes += &format!("{root} {path}: expected {hex}, actual {}\n", sample.hex),
                // A field or variant was renamed, and gets another line under its new name.
                None if samples.any(|sample| sample.hex == hex) => {}
                None => changes += &format!("{root} {path}: expected {hex}, but the path is absent\n"),
            }
        }
        let mut missing_lines = String::new();
        // A field gets its line from the shortest sample that has it.
        let mut samples = Vec::from_iter(self.samples.iter().enumerate());
        samples.sort_by_key(|(_, sample)| sample.hex.len());
        samples
            .retain(|(_, sample)| sample.iterate_keys().filter(|key| covered_keys.insert(*key)).count() > 0);
        samples.sort_by_key(|(index, _)| *index);
        for (_, Sample { root, path, hex, .. }) in samples {
            missing_lines = missing_lines + format!("{root} {path} {hex}").trim_end() + "\n";
        }
        if changes.is_empty() { Ok(missing_lines) } else { Err(changes) }
    }
}

impl Sample {
    /// Iterates over what this sample covers: its root, and a field or variant of each type on its path.
    fn iterate_keys(&self) -> impl Iterator<Item = (&str, Option<usize>, &str)> {
        self.steps.iter().map(|step| (step.type_name, step.variant_index, &*step.name)).chain([(
            &*self.root,
            None,
            "",
        )])
    }
}

fn list_deserialized_types(source: &str) -> impl Iterator<Item = &str> {
    source.split("#[derive(").skip(1).filter_map(|text| {
        let (traits, item) = text.split_once(")]")?;
        let lines = item.lines().filter(|line| !line.trim_start().starts_with(['/', '#']));
        let words = lines.flat_map(|line| line.split(|character: char| !character.is_alphanumeric()));
        words
            .skip_while(|word| !["struct", "enum"].contains(word))
            .nth(1)
            .filter(|_| traits.contains("Deserialize"))
    })
}
