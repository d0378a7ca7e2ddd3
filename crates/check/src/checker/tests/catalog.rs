//! Creation, deletion and renaming of repositories.

use super::*;

#[test]
fn rejects_wrong_answers_about_repositories() {
    let (first, second) = ("o/catalog-0-a", "o/catalog-0-b");
    let create_repository = |name, interval, branch: &str, response| {
        create_operation(
            name,
            interval,
            Request::CreateRepository { default_branch: branch.into() },
            response,
        )
    };
    let create_description =
        |name, response| create_operation(name, (6, 7), Request::DescribeRepository, response);
    let prefix = [
        create_repository(first, (0, 1), "x", OK),
        create_operation(first, (2, 3), create_update_request("m:>1"), OK),
        create_operation(first, (4, 5), Request::RenameRepository { new_name: second.into() }, OK),
    ];
    let deletion = create_operation(second, (6, 7), Request::DeleteRepository, OK);
    let create_fetch = |name, response| {
        create_operation(name, (6, 7), Request::Fetch { ref_name: "m".into(), oid: "1".into() }, response)
    };
    let list_repository = |name, response| create_operation(name, (6, 7), Request::ListRepository, response);
    let cases: [(&[Record], &[Guarantee]); 15] = [
        (&[create_fetch(second, OK), list_repository(second, OK), list_repository(first, NOT_FOUND)], &[]),
        (&[create_fetch(second, MISSING), deletion.clone()], &[]),
        (&[create_fetch(second, MISSING)], &[Catalog]),
        (&[create_fetch(first, OK)], &[Catalog]),
        (&[list_repository(first, OK)], &[Catalog]),
        (&[list_repository(second, NOT_FOUND)], &[Catalog]),
        (
            &[
                create_description(first, NOT_FOUND),
                create_description(second, Response::DefaultBranch("x".into())),
            ],
            &[],
        ),
        (&[create_read(second, (6, 7), "*", "m=1"), create_repository(second, (6, 7), "y", EXISTS)], &[]),
        (
            &[
                deletion.clone(),
                create_repository(second, (8, 9), "y", UNKNOWN),
                create_read(second, (10, 11), "*", ""),
            ],
            &[],
        ),
        (&[create_description(first, Response::DefaultBranch("x".into()))], &[Catalog]),
        (&[create_description(second, NOT_FOUND)], &[Catalog]),
        (&[create_read(second, (6, 7), "*", "")], &[Catalog]),
        (&[create_repository(second, (6, 7), "y", OK)], &[Catalog]),
        (
            &[deletion.clone(), create_operation(second, (8, 9), create_update_request("m:1>2"), OK)],
            &[Catalog],
        ),
        (
            &[
                deletion,
                create_repository(second, (8, 9), "y", OK),
                create_read(second, (10, 11), "*", "m=1"),
            ],
            &[Catalog],
        ),
    ];
    cases.iter().for_each(|(suffix, expected)| assert_violations(&prefix, suffix, expected));
}
