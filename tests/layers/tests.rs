//! Tests the rules on crates with two layers.

use std::collections::HashMap;

use crate::rules::list_violations;

/// `files` replace those of a crate without violations.
fn check_files(files: &[(&str, &str)]) -> Vec<String> {
    let mut sources = HashMap::from([
        ("lib.rs", "mod high; mod low; pub use high::{High, High as Alias};"),
        ("high.rs", "pub struct High; impl crate::low::Low { pub fn run_high(&self) {} }"),
        ("low/mod.rs", "mod child; pub struct Low;"),
        ("low/child.rs", ""),
    ]);
    sources.extend(files.iter().copied());
    list_violations(&[&["high"], &["low"]], &|path| sources.get(path).map(|text| text.to_string()))
}

#[test]
fn accepts_downward_references_and_tests() {
    for source in [
        "use super::*; use crate::low::Low;",
        "pub(crate) fn f() -> impl Sized + use<> { \"crate::high\" } // crate::high",
        "mod inner { use super::super::high; }",
        "#[cfg(test)] mod tests { use crate::High; }",
    ] {
        assert_eq!(check_files(&[("low/child.rs", source)]), [""; 0], "source={source}");
    }
}

#[test]
fn rejects_upward_references() {
    let import = "imports crate::high from the higher module high";
    let call = "uses run_high, which high.rs adds to Low";
    for (source, expected) in [
        ("use crate::high::High;", import),
        ("use crate::{low::Low, high::{self}};", import),
        ("use super::super::high::High;", import),
        ("mod inner { use super::super::super::high; }", import),
        ("fn f() { use crate::{high::High}; }", import),
        ("fn f() { assert!(super::super::high::check()); }", import),
        ("struct S(Vec<crate::high::High>);", import),
        ("use crate::High;", "imports crate::High from the higher module high"),
        ("use crate::Alias as Other;", "imports crate::Alias from the higher module high"),
        ("use crate::*;", "imports the whole crate root"),
        ("use crate as root;", "imports the whole crate root"),
        ("fn f(low: Low) { low.run_high() }", call),
        ("fn f() { join!(lows.map(Low::run_high)) }", call),
        ("fn f() { crate::low::Low::run_high(low) }", call),
    ] {
        assert_eq!(
            check_files(&[("low/child.rs", source)]),
            [format!("low/child.rs {expected}")],
            "source={source}"
        );
    }
}

#[test]
fn requires_a_root_that_matches_the_layers() {
    for (root, expected) in [
        ("mod high; mod low; mod other {}", "module other is in no layer"),
        ("mod low;", "the listed module high does not exist"),
        ("mod high; mod low; pub use high::*;", "lib.rs must name what it imports from high::*"),
    ] {
        assert_eq!(check_files(&[("lib.rs", root)]), [expected], "root={root}");
    }
}
