//! The procedures of docs/operations.md, and the files in `deploy`.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use refquorum_client::create_agent;
use serde_json::{Value, json};
use ureq::http::Request;

use crate::harness::*;

/// Client `index` of each kind uses the repository `load/{index}`.
const API_CLIENT_COUNT: usize = 4;

/// Clients that use every node in service, and that panic at their first failed request or stale read.
struct Load<'a> {
    deployment: &'a Deployment,
    /// The completed iterations of each API client, and last those of the Git client.
    iteration_counts: [AtomicUsize; API_CLIENT_COUNT + 1],
    is_stopped: AtomicBool,
}

impl Load<'_> {
    /// Runs `procedure` under load, and then checks that the replicas agree.
    fn run_procedure(deployment: &Deployment, procedure: impl FnOnce(&Load)) {
        let local = GitRepository::create_empty();
        let oids = [local.commit_file("file", "1"), local.commit_file("file", "2")];
        for index in 0..API_CLIENT_COUNT {
            expect_success(
                deployment.create_command(&format!("repo import load/{index}")).arg(local.get_path()),
            );
        }
        let load = &Load { deployment, iteration_counts: Default::default(), is_stopped: false.into() };
        let oids = &oids;
        std::thread::scope(|scope| {
            for index in 0..API_CLIENT_COUNT {
                scope.spawn(move || {
                    load.run_client(index, |iteration| load.update_ref(index, iteration, oids))
                });
            }
            scope
                .spawn(|| load.run_client(API_CLIENT_COUNT, |iteration| load.push_commit(&local, iteration)));
            load.stop_after(|| {
                load.wait_for_iterations();
                procedure(load);
                load.wait_for_iterations();
            });
        });
        let report = deployment.run_command("repo verify --timeout 60s");
        assert_eq!(report.matches("consistent").count(), API_CLIENT_COUNT, "{report}");
    }

    /// Stops all clients when `task` returns or panics.
    fn stop_after(&self, task: impl FnOnce()) {
        let result = catch_unwind(AssertUnwindSafe(task));
        self.is_stopped.store(true, Ordering::SeqCst);
        result.unwrap_or_else(|panic| resume_unwind(panic));
    }

    fn run_client(&self, index: usize, run_iteration: impl Fn(usize)) {
        self.stop_after(|| {
            for iteration in (0..).take_while(|_| !self.is_stopped.load(Ordering::SeqCst)) {
                run_iteration(iteration);
                self.iteration_counts[index].fetch_add(1, Ordering::SeqCst);
            }
        });
    }

    /// Waits until every client has completed an iteration that began after this call.
    fn wait_for_iterations(&self) {
        for count in &self.iteration_counts {
            let expected_count = count.load(Ordering::SeqCst) + 2;
            wait_until("the client has made progress", || {
                assert!(!self.is_stopped.load(Ordering::SeqCst), "a client has failed");
                count.load(Ordering::SeqCst) >= expected_count
            });
        }
    }

    /// Calls `request` with the URL of a random node in service, and the current token.
    fn use_random_node<T>(&self, request: impl FnOnce(&str, &str) -> T) -> T {
        loop {
            let node = &self.deployment.nodes[rand::random_range(0..self.deployment.nodes.len())];
            if let Some(_guard) = node.in_service.try_read() {
                return request(&node.url, &self.deployment.read_file("admin.token"));
            }
        }
    }

    fn call_api(&self, method: &str, path: &str, body: String) -> String {
        let agent = create_agent(Some(&self.deployment.get_path("https-ca.pem"))).unwrap();
        self.use_random_node(|url, token| {
            let request = Request::builder().method(method).uri(format!("{url}/api/v1/repos/{path}"));
            let request = request.header("Authorization", format!("Bearer {token}")).body(body).unwrap();
            let mut response = agent.run(request).unwrap_or_else(|error| panic!("{method} {url}: {error}"));
            let text = response.body_mut().read_to_string().unwrap();
            assert_eq!(response.status(), 200, "{method} {url}: {text}");
            text
        })
    }

    fn update_ref(&self, index: usize, iteration: usize, oids: &[String; 2]) {
        let (old_oid, new_oid) =
            (iteration.checked_sub(1).map(|previous| &oids[previous % 2]), &oids[iteration % 2]);
        let body = json!({"updates": [{"name": "refs/heads/api", "old_oid": old_oid, "new_oid": new_oid}]});
        self.call_api("POST", &format!("load/{index}/ref-transactions"), body.to_string());
        assert_contains(
            &self.call_api("GET", &format!("load/{index}/refs/heads/api"), String::new()),
            new_oid,
        );
    }

    fn push_commit(&self, local: &GitRepository, iteration: usize) {
        let run_git = |subcommand| {
            self.use_random_node(|url, token| {
                let url = format!("{}/load/0.git", url.replace("://", &format!("://git:{token}@")));
                let mut command = local.create_command(&[subcommand, &url, MAIN]);
                expect_success(command.env("GIT_SSL_CAINFO", self.deployment.get_path("https-ca.pem")))
            })
        };
        let oid = local.commit_file("load", iteration.to_string());
        run_git("push");
        assert_contains(&run_git("ls-remote"), &oid);
    }
}

#[test]
fn fails_no_request_during_a_rolling_restart() {
    // With seven nodes, some requests are proxied to a node that is stopping.
    let deployment = Deployment::start_nodes(&[EAST_1, EAST_2, "east-3", WEST_1, WEST_2, "west-3", FAR_1]);
    Load::run_procedure(&deployment, |load| {
        for node in &deployment.nodes {
            let _out_of_service = node.in_service.write();
            node.stop_process();
            load.wait_for_iterations();
            node.start_process();
            deployment.run_command(&format!("cluster wait --timeout 90s --url {}", node.url));
        }
    });
}

#[test]
fn fails_no_request_while_keys_and_certificates_rotate() {
    let deployment = &Deployment::start_nodes(&NODES);
    let (old_token, old_https_ca) =
        (deployment.read_file("admin.token"), deployment.read_file("https-ca.pem"));
    let old_keys =
        refquorum_config::TokenKeys::load_file(&deployment.get_path("keys/token-keys.toml")).unwrap();
    Load::run_procedure(deployment, |load| {
        let distribute_files = |names: &[&str]| {
            for node in &deployment.nodes {
                names.iter().for_each(|name| deployment.install_file(node, name));
                node.reload_files();
                // The load runs with both versions of the files in use, and then with the new one alone.
                if [EAST_2, FAR_1].contains(&node.name) {
                    load.wait_for_iterations();
                }
            }
        };
        let update_token_keys = |arguments: &str| {
            let output = deployment.run_command(&format!("keys {arguments} --file keys/token-keys.toml"));
            distribute_files(&["keys/token-keys.toml"]);
            output
        };
        update_token_keys(&format!("promote-token-key {}", update_token_keys("add-token-key")));
        deployment.renew_admin_token();
        load.wait_for_iterations();
        update_token_keys(&format!("remove-token-key {}", old_keys.get_signing_key().id));

        let new_https_ca = deployment.create_https_certificate();
        deployment.write_file("https-ca.pem", &format!("{old_https_ca}{new_https_ca}"));
        load.wait_for_iterations();
        distribute_files(&["https.pem", "https.key"]);
        deployment.write_file("https-ca.pem", &new_https_ca);

        deployment.create_peer_certificates("new-keys");
        deployment.write_file(
            "ca.pem",
            &(deployment.read_file("keys/ca.pem") + &deployment.read_file("new-keys/ca.pem")),
        );
        distribute_files(&["ca.pem"]);
        deployment.nodes.iter().for_each(|node| deployment.install_peer_certificate(node, "new-keys"));
        distribute_files(&[]);
        distribute_files(&["new-keys/ca.pem"]);
        // A node closes the connections that use a certificate of the old authority after one second.
        std::thread::sleep(std::time::Duration::from_secs(2));
    });

    deployment.write_file("old.token", &old_token);
    deployment.write_file("old-https-ca.pem", &old_https_ca);
    let run_failing = |line| expect_failure(&mut deployment.create_command(line));
    assert_contains(&run_failing("repo list --token-file old.token"), "HTTP 401");
    assert_contains(&run_failing("repo create a/b --ca-file old-https-ca.pem"), "certificate");
    for node in &deployment.nodes {
        let log = node.read_log();
        assert!(!log.contains(&old_token), "{log}");
        log.lines().for_each(|line| assert!(serde_json::from_str::<Value>(line).is_ok(), "{line}"));
    }
}

/// Returns each metric name in `text`, with the label selectors in the braces after it.
fn list_metric_selectors(text: &str) -> Vec<(String, &str)> {
    fn parse_selector(rest: &str) -> (String, &str) {
        let suffix_length =
            rest.find(|character: char| !character.is_ascii_lowercase() && character != '_').unwrap();
        let labels =
            rest[suffix_length..].strip_prefix('{').map_or("", |labels| labels.split('}').next().unwrap());
        (format!("refquorum_{}", &rest[..suffix_length]), labels)
    }
    text.split("refquorum_").skip(1).map(parse_selector).collect()
}

#[test]
fn serves_every_metric_and_label_that_the_alert_rules_and_the_guide_name() {
    let cluster = TestCluster::get_shared();
    let metrics = cluster.send_request(EAST_1, "GET", "/metrics", &[], &[]).unwrap().expect_status(200).text;
    for text in [include_str!("../../deploy/alerts.yml"), include_str!("../../docs/operations.md")] {
        let selectors = list_metric_selectors(text);
        assert!(selectors.len() >= 10, "{selectors:?}");
        for (name, labels) in selectors {
            let samples: String =
                metrics.lines().filter(|line| line.split(['{', ' ']).next() == Some(&name)).collect();
            assert!(!samples.is_empty(), "no metric {name}");
            for (label, values) in labels.split(", ").filter_map(|matcher| matcher.split_once('"')) {
                for value in values.trim_end_matches('"').split('|') {
                    assert_contains(
                        &samples,
                        &format!("{}=\"{value}\"", label.trim_end_matches(['=', '~', '!'])),
                    );
                }
            }
        }
    }
}

/// The `systemctl` of any user but root needs D-Bus, which stops concurrently with the node.
#[test]
fn unit_detects_a_machine_shutdown_as_root() {
    let mut lines = include_str!("../../deploy/refquorum.service").lines();
    let command = lines.find_map(|line| line.strip_prefix("ExecStop=")).unwrap();
    assert_contains(command.split_once('/').unwrap().0, "+");
    assert_contains(command, "systemctl is-system-running");
}
