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

#[test]
fn rejects_wrong_answers_about_deleted_repositories() {
    let create_repository = |branch: &str| (Request::CreateRepository { default_branch: branch.into() }, OK);
    let describe_repository =
        |branch: &str| (Request::DescribeRepository, Response::DefaultBranch(branch.into()));
    let undelete_repository = |response| (Request::UndeleteRepository, response);
    let purge_repository = |response| (Request::PurgeRepository, response);
    let deletion = (Request::DeleteRepository, OK);
    let prefix = [
        create_repository("x"),
        deletion.clone(),
        create_repository("y"),
        (create_update_request("m:>1"), OK),
        deletion,
    ];
    let cases: [(&[_], &[Guarantee]); 9] = [
        (&[undelete_repository(OK), describe_repository("y"), undelete_repository(EXISTS)], &[]),
        (&[undelete_repository(OK), describe_repository("x")], &[Catalog]),
        (&[undelete_repository(OK), (create_update_request("m:>2"), OK)], &[Catalog]),
        (&[undelete_repository(NOT_FOUND)], &[Catalog]),
        (&[undelete_repository(EXISTS)], &[Catalog]),
        (&[create_repository("z"), undelete_repository(OK)], &[Catalog]),
        (&[purge_repository(OK), undelete_repository(NOT_FOUND)], &[]),
        (&[purge_repository(OK), undelete_repository(OK)], &[Catalog]),
        (&[purge_repository(NOT_FOUND)], &[Catalog]),
    ];
    for (suffix, expected) in cases {
        let records = prefix.iter().chain(suffix).cloned().zip(0..).map(|((request, response), index)| {
            create_operation("o/catalog-0-a", (2 * index, 2 * index + 1), request, response)
        });
        assert_violations(&Vec::from_iter(records), &[], expected);
    }
}
