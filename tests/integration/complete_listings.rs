//! Listings and exports of repositories that are renamed between two pages.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use serde_json::{Value, json};

use crate::export_generations::{find_newest_generation, read_manifest};
use crate::harness::*;

fn rename_repository(cluster: &TestCluster, name: &str, new_name: &str) {
    cluster
        .open_remote(name)
        .call_api(EAST_1, "POST", "/rename", &json!({"name": new_name}))
        .expect_status(200);
}

fn create_repository(cluster: &TestCluster, name: &str) {
    cluster.open_remote(name).call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
}

#[test]
fn lists_each_renamed_repository_once_while_it_is_renamed_again() {
    let cluster = TestCluster::start_private(&["--sites", "east=3,west=3,far=2", "--set=group_count=8"]);
    for name in ["paged/0", "paged/1", "paged/2", "paged/unchanged", "paged/deleted", "paged/moved"] {
        create_repository(&cluster, name);
    }
    rename_repository(&cluster, "paged/moved", "other/moved");
    rename_repository(&cluster, "paged/deleted", "paged/deleted-2");
    cluster.run_admin("repo delete paged/deleted-2");
    let (mut names, mut cursor, mut listed_names) =
        (["0", "1", "2"].map(|stem| format!("paged/{stem}")), Some(String::new()), Vec::new());
    while let Some(parameter) = cursor {
        for name in &mut names {
            let new_name = name.replace('/', "/0-");
            rename_repository(&cluster, &std::mem::replace(name, new_name.clone()), &new_name);
        }
        let path = format!("repos/paged?renamed=true&limit=1{parameter}");
        let page = cluster.call_api(WEST_1, "GET", &path, &Value::Null).expect_json(200);
        for name in page["repositories"].as_array().unwrap() {
            listed_names.push(names.iter().position(|current| current == name));
        }
        cursor = page["next_start_after"].as_str().map(|cursor| format!("&start_after={cursor}"));
    }
    listed_names.sort();
    assert_eq!(listed_names, [0, 1, 2].map(Some));
    cluster
        .call_api(WEST_1, "GET", "repos?renamed=true&start_after=paged/0", &Value::Null)
        .expect_status(422);
}

/// Forwards one request with `limit`, after it has passed the request line to `inspect_request`.
fn forward_request(
    cluster: &TestCluster,
    socket: TcpStream,
    limit: usize,
    inspect_request: impl FnOnce(&str),
) {
    let mut input = BufReader::new(&socket);
    let lines: Vec<_> =
        input.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    inspect_request(&lines[0]);
    let parse_length = |line: &String| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
    let head =
        lines.join("\r\n").replace("limit=1000", &format!("limit={limit}")) + "\r\nConnection: close\r\n\r\n";
    let mut upstream = cluster.connect_socket(EAST_1);
    let body = input.take(lines.iter().find_map(parse_length).unwrap_or(0));
    std::io::copy(&mut head.as_bytes().chain(body), &mut upstream).unwrap();
    let mut response = Vec::new();
    upstream.read_to_end(&mut response).unwrap();
    (&socket).write_all(&response).unwrap();
}

#[test]
fn exports_and_lists_a_repository_that_is_renamed_into_an_earlier_page_of_every_listing() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    ["skipped/m", "skipped/z"].into_iter().for_each(|name| create_repository(&cluster, name));
    let listener = TcpListener::bind(MOCK_ADDRESS).unwrap();
    let address = listener.local_addr().unwrap();
    let run_command = |arguments: &[&str]| {
        let mut command =
            create_command(&[&["repo"], arguments, &["--url", &format!("http://{address}")]].concat());
        expect_success(
            command.current_dir(&directory).env("REFQUORUM_TOKEN", &cluster.description.admin_token),
        )
    };
    listener.set_nonblocking(true).unwrap();
    let mut name = "skipped/z".to_string();
    // Its name is in the last page while the first one is read, and in the first page afterwards.
    let mut move_repository = |request_line: &str| {
        let new_name = match request_line.strip_prefix("GET /api/v1/repos/skipped?") {
            Some(query) if query.contains("start_after") || query.contains("renamed") => "skipped/a",
            Some(_) => "skipped/z",
            None => return,
        };
        if name != new_name {
            rename_repository(&cluster, &std::mem::replace(&mut name, new_name.into()), new_name);
        }
    };
    std::thread::scope(|scope| {
        let process = scope.spawn(|| {
            run_command(&["export", ".", "skipped"]);
            assert_eq!(
                run_command(&["list", "skipped"]).lines().collect::<Vec<_>>(),
                ["skipped/a", "skipped/m"]
            );
        });
        while !process.is_finished() {
            match listener.accept() {
                Ok((socket, _)) => forward_request(&cluster, socket, 1, &mut move_repository),
                Err(_) => std::thread::sleep(std::time::Duration::from_millis(2)),
            }
        }
    });
    for name in ["skipped/a", "skipped/m"] {
        assert_eq!(read_manifest(&find_newest_generation(&directory, name))["name"], name);
    }
}

#[test]
fn lists_an_owner_of_one_page_without_a_scan_for_renames() {
    let cluster = TestCluster::get_shared();
    ["unpaged/m", "unpaged/z"].into_iter().for_each(|name| create_repository(&cluster, name));
    rename_repository(&cluster, "unpaged/z", "unpaged/a");
    for query in ["limit=1", "start_after=unpaged/a", "renamed=true"] {
        let page = cluster.call_api(WEST_1, "GET", &format!("repos/unpaged?{query}"), &Value::Null);
        assert_eq!(page.expect_json(200)["is_complete"], false, "query={query}");
    }
    let listener = TcpListener::bind(MOCK_ADDRESS).unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut command = create_command(&["repo", "list", "unpaged", "--url", &url]);
    command.env("REFQUORUM_TOKEN", &cluster.description.admin_token);
    let mut request_lines = Vec::new();
    let output = std::thread::scope(|scope| {
        let process = scope.spawn(|| expect_success(&mut command));
        while !process.is_finished() {
            match listener.accept() {
                Ok((socket, _)) => {
                    forward_request(&cluster, socket, 1000, |line| request_lines.push(line.to_owned()))
                }
                Err(_) => std::thread::sleep(std::time::Duration::from_millis(2)),
            }
        }
        process.join().unwrap()
    });
    assert_eq!(output.lines().collect::<Vec<_>>(), ["unpaged/a", "unpaged/m"]);
    assert!(request_lines.iter().all(|line| !line.contains("renamed")), "request_lines={request_lines:?}");
}
