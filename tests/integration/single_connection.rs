//! Tokens with `single_connection`.

use refquorum_client::create_agent;

use crate::harness::*;
use crate::load_balancing::check_lost_push_response;

fn issue_token<'a>(remote: &Remote<'a>) -> Remote<'a> {
    let token =
        remote.cluster.run_admin(&format!("token issue {} --write refs/* --single-connection", remote.name));
    Remote { token: token.trim().into(), cluster: remote.cluster, name: remote.name.clone() }
}

#[test]
fn git_pushes_on_one_connection() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let agent = issue_token(&remote);
    // Git sends a probe before the larger push.
    for (remote, size, expected_count) in [(&agent, 100, 1), (&agent, 2 << 20, 1), (&remote, 200, 2)] {
        let oid = local.commit_file("file", generate_random_bytes(size));
        let mut command = local.create_command(&["push", &remote.get_url(EAST_1), "main"]);
        let output =
            command.envs([("GIT_TRACE_CURL", "1"), ("GIT_TRACE_CURL_NO_DATA", "1")]).output().unwrap();
        let trace = String::from_utf8_lossy(&output.stderr);
        assert_eq!(trace.matches("Trying ").count(), expected_count, "size={size}: {trace}");
        assert_eq!(remote.read_ref(FAR_1, MAIN), Some(oid));
    }
}

#[test]
fn advertisement_announces_the_idle_timeout_of_its_connection() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let url = format!("{}/{}.git", cluster.get_node(EAST_1).url, remote.name);
    for (token, expected) in [
        (&issue_token(&remote).token, [Some("keep-alive"), Some("timeout=60")]),
        (&remote.token, [Some("close"), None]),
    ] {
        let request = create_agent(None).unwrap().get(format!("{url}/info/refs?service=git-receive-pack"));
        let response = request.header("Authorization", format!("Bearer {token}")).call().unwrap();
        let get_header = |name| response.headers().get(name).map(|value| value.to_str().unwrap());
        assert_eq!(["connection", "keep-alive"].map(get_header), expected);
    }
}

#[test]
fn git_reports_no_rejection_of_a_push_whose_response_is_lost() {
    let cluster = TestCluster::get_shared();
    let address = cluster.get_node(EAST_1).url.trim_start_matches("http://").parse().unwrap();
    check_lost_push_response(&issue_token(&cluster.create_remote()), address, None);
}

#[test]
fn executes_one_push_per_advertisement_of_the_same_token_and_connection() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let [token, other_token] = [(); 2].map(|()| issue_token(&remote).token.clone());
    let oid = local.commit_file("file", "content");
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "main:work"]);
    let command = format!("{oid} {} refs/heads/work\0report-status", "0".repeat(oid.len()));
    let deletion = format!("{:04x}{command}0000", command.len() + 4);
    let url = format!("{}/{}.git", cluster.get_node(EAST_1).url, remote.name);
    // Each agent has one connection.
    let [agent, other_agent] = [(); 2].map(|()| create_agent(None).unwrap());
    let send_push = |agent: &ureq::Agent, token: &str, body: &str| {
        let request =
            agent.post(format!("{url}/git-receive-pack")).header("Authorization", format!("Bearer {token}"));
        let mut response = request.send(body).unwrap();
        response.body_mut().read_to_vec().unwrap();
        response.status().as_u16()
    };
    let request = agent.get(format!("{url}/info/refs?service=git-receive-pack"));
    request
        .header("Authorization", format!("Bearer {token}"))
        .call()
        .unwrap()
        .body_mut()
        .read_to_vec()
        .unwrap();

    assert_eq!(send_push(&other_agent, &token, &deletion), 504);
    assert_eq!(send_push(&agent, &other_token, &deletion), 504);
    assert_eq!(send_push(&agent, "invalid", &deletion), 401);
    assert_eq!(send_push(&agent, &token, "0000"), 200);
    assert_eq!(remote.read_ref(FAR_1, "refs/heads/work"), Some(oid));
    assert_eq!(send_push(&agent, &token, &deletion), 200);
    assert_eq!(remote.read_ref(FAR_1, "refs/heads/work"), None);
    assert_eq!(send_push(&agent, &token, &deletion), 504);
    cluster
        .call_api(EAST_1, "POST", "tokens/revoke", &serde_json::json!({"token": token}))
        .expect_status(204);
    assert_eq!(send_push(&other_agent, &token, &deletion), 504);
}
