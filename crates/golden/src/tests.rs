use refquorum_types::added_field;

use super::*;

const RELEASED_LINES: &str =
    "record .Empty 00\nrecord .Full.count 018002\nrecord .Full.first 800001000101c80100\n";

/// Compares `$lines` with an enum that has `$variants`.
macro_rules! compare_variants {
    ($lines:expr, $($variants:tt)*) => {{
        #[derive(Serialize, Deserialize)]
        enum Record { $($variants)* }
        Samples::from_roots(vec![Root::new::<Record>("record", "")], &[]).list_missing_lines($lines)
    }};
}

/// Compares the released lines with a variant that has `count: $type` and the added fields `$name`.
macro_rules! compare_fields {
    ($type:ty $(, $name:ident)*) => {
        compare_variants!(RELEASED_LINES, Empty, Full { count: $type, $(#[serde(with = "added_field")] $name: u8),* })
    };
}

#[test]
fn appends_golden_lines_for_compatible_changes() {
    assert_eq!(compare_fields!(u16, first).unwrap(), "");
    assert_eq!(compare_fields!(u16, first, second).unwrap(), "record .Full.second 800001000201c80100\n");
    assert_eq!(compare_fields!(u16, renamed).unwrap(), "record .Full.renamed 800001000101c80100\n");
    let actual = compare_variants!("", First { value: u8 }, Second { value: u8 }).unwrap();
    assert_eq!(actual, "record .First.value 00c8\nrecord .Second.value 01c8\n");
}

#[test]
fn rejects_changes_of_golden_lines() {
    let cases = [
        (compare_fields!(u16, inserted, first), ".Full.first"),
        (compare_fields!(u16), ".Full.first"),
        (compare_fields!(u32, first), ".Full.count"),
        (compare_variants!("record .Empty 00", Inserted, Empty), ".Empty"),
        (compare_variants!("removed .Empty 00", Empty), "removed"),
    ];
    for (result, expected) in cases {
        assert!(result.as_ref().is_err_and(|changes| changes.contains(expected)), "{expected}: {result:?}");
    }
}

#[test]
fn lists_the_types_that_need_golden_lines() {
    let source = "#[derive(Debug)]\nstruct First;\n#[derive(\nDeserialize)]\n/// An enum value.\npub(crate) struct Second<T>(T);";
    assert_eq!(Vec::from_iter(list_deserialized_types(source)), ["Second"]);
}
