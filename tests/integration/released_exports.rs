//! Export directories that earlier releases have written, with `tests/fixtures/create-export`.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::backups::{RefMap, create_repo_command};
use crate::export_generations::{find_newest_generation, read_manifest};
use crate::harness::*;
use crate::transfer::assert_settings;

struct ReleasedExport {
    cluster: TestCluster,
    directory: TempDir,
}

impl ReleasedExport {
    fn extract_fixture(version: &str) -> Self {
        let directory = create_directory();
        let archive = format!("{}/tests/fixtures/export-{version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        expect_success(Command::new("tar").args(["--extract", "--file", &archive]).current_dir(&directory));
        Self { cluster: TestCluster::start_private(&["--set=group_count=1"]), directory }
    }

    fn create_command(&self, line: &str) -> Command {
        create_repo_command(&self.cluster, &self.directory, line)
    }

    /// Runs `line`, and compares the repository with the state of the export with `number`.
    #[track_caller]
    fn assert_restore(&self, line: &str, number: u64) {
        expect_success(&mut self.create_command(line));
        let text = fs::read_to_string(self.directory.path().join(format!("expected/{number}"))).unwrap();
        let fields = text.lines().map(|line| line.split_once(' ').unwrap());
        let expected: RefMap = fields.map(|(name, oid)| (name.into(), oid.into())).collect();
        let remote = self.cluster.open_remote("fixture/app");
        let clone = GitRepository::clone_remote(&["--mirror", &remote.get_url(WEST_1)]);
        clone.check_objects();
        assert_eq!(clone.list_refs(), expected, "line={line}");
        assert_settings(&self.cluster, "fixture/app", ["trunk", "sha1"]);
        assert_eq!(remote.send_get(WEST_1, "").expect_json(200)["max_stored_size"], 1_000_000);
    }
}

#[test]
fn restores_and_prunes_the_generations_of_release_0_7() {
    let export = ReleasedExport::extract_fixture("0.7.0");
    export.assert_restore("restore backup", 4);
    assert_settings(&export.cluster, "fixture/empty", ["main", "sha256"]);
    let generations = export.directory.path().join("backup/fixture/app@generations");
    for number in 1..=4 {
        let manifest = read_manifest(&generations.join(format!("{number:08}")));
        let time = manifest["completed_at"].as_str().unwrap();
        export.assert_restore(&format!("restore backup fixture/app --overwrite --at {time}"), number);
    }

    // These manifests have no checksum.
    let manifest_file = generations.join("00000004/manifest.json");
    let text = fs::read_to_string(&manifest_file).unwrap();
    for (old_text, new_text) in
        [(r#""parent":3"#, r#""parent":2"#), ("parent", "parenu"), ("protected", "protectee")]
    {
        fs::write(&manifest_file, text.replace(old_text, new_text)).unwrap();
        for line in ["restore backup --overwrite", "prune-exports backup --keep 0s"] {
            assert_contains(&expect_failure(&mut export.create_command(line)), "00000004/manifest.json");
        }
    }
    // With a local clock that is behind, that release has dated a generation up to 6 s early.
    let mut manifest: serde_json::Value = serde_json::from_str(&text).unwrap();
    manifest["earliest_completed_at"] = "2020-01-01T00:00:00.000000000Z".into();
    fs::write(&manifest_file, manifest.to_string()).unwrap();
    let line = format!("restore backup --overwrite --at {}", manifest["completed_at"].as_str().unwrap());
    assert_contains(&expect_failure(&mut export.create_command(&line)), "both before and after --at");
    fs::write(&manifest_file, text).unwrap();
    assert_contains(
        &expect_success(&mut export.create_command("prune-exports backup --keep 0s")),
        "deleted 2 of 4",
    );
    export.assert_restore("restore backup fixture/app --overwrite --generation 3", 3);
}

#[test]
fn restores_and_moves_the_files_of_release_0_6() {
    let export = ReleasedExport::extract_fixture("0.6.0");
    export.assert_restore("restore backup", 4);
    assert_settings(&export.cluster, "fixture/empty", ["main", "sha256"]);
    expect_success(&mut export.create_command("export backup fixture"));
    assert!(
        find_newest_generation(export.directory.path().join("backup"), "fixture/app").ends_with("00000001")
    );
    expect_success(&mut export.create_command("delete fixture/app"));
    export.assert_restore("restore backup fixture/app --generation 0", 4);
}
