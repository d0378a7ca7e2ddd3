//! Packs that copy the ranges of segments, compared with the objects that stock Git lists.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use refquorum_git::packed::{
    PackSize, PackedHistory, Segment, SegmentPlan, UnpackedCommits, write_planned_pack,
};
use refquorum_git::pkt_line::encode_line;
use refquorum_git::upload_pack::{ProtocolVersion, Request, parse_request};
use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::server::take_snapshot;
use crate::support::*;

const SEEDS: [(u64, ObjectFormat); 3] = [(1, SHA1), (2, SHA1), (3, ObjectFormat::Sha256)];

#[derive(Default)]
struct MemoryHistory {
    segments: Vec<Segment>,
    packs: Vec<Vec<u8>>,
    entries: BTreeMap<ObjectId, (usize, StoredEntry)>,
}

impl PackedHistory for MemoryHistory {
    fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<(usize, StoredEntry)>> {
        Ok(self.entries.get(oid).copied())
    }

    fn visit_entries(
        &self,
        segment_index: usize,
        visit_entry: &mut dyn FnMut(&StoredEntry) -> Result<()>,
    ) -> Result<()> {
        self.entries
            .values()
            .filter(|(index, _)| *index == segment_index)
            .try_for_each(|(_, entry)| visit_entry(entry))
    }

    fn copy_range(
        &self,
        segment_index: usize,
        kind: ObjectKind,
        consume_chunk: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let bytes = &self.segments[segment_index].ranges.get_range(kind).bytes;
        // Short chunks also end within headers.
        self.packs[segment_index][bytes.start as usize..bytes.end as usize]
            .chunks(61)
            .try_for_each(consume_chunk)
    }
}

struct Fixture {
    origin: GitDirectory,
    repository: Repository,
    history: Arc<MemoryHistory>,
}

impl EntrySource for Fixture {
    fn get_object_format(&self) -> ObjectFormat {
        self.repository.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.repository.find_entry(oid)
    }

    fn get_packed_history(&self) -> io::Result<Option<Arc<dyn PackedHistory>>> {
        Ok(Some(self.history.clone()))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.repository.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.repository.report_corruption(entry);
    }
}

impl Fixture {
    /// Packs the history of `main~2` into several segments.
    fn new(seed: u64, format: ObjectFormat) -> Self {
        let (origin, repository) =
            (GitDirectory::generate_history(format, seed, 120), Repository::new(format));
        repository.store_pack(origin.pipe_git("pack-objects -q --all --stdout", b"")).unwrap();
        let (reader, mut history) = (repository.get_reader(), MemoryHistory::default());
        let mut commits =
            UnpackedCommits::list_commits(&reader, &history, origin.resolve_name("main~2")).unwrap();
        let limit = PackSize { object_count: 300, byte_count: u64::MAX };
        while let Some(SegmentPlan { tip, plan, .. }) =
            commits.plan_segment(&reader, &history, limit).unwrap()
        {
            let (index, mut pack) = (history.packs.len(), Vec::new());
            let find_header = |oid: &ObjectId| Ok(history.entries.get(oid).map(|(_, entry)| entry.header));
            let written = write_planned_pack(&reader, plan, &find_header, 1 << 20, &mut pack).unwrap();
            history.entries.extend(written.plan.iterate_entries().map(|entry| (entry.oid, (index, *entry))));
            history.segments.push(Segment {
                id: index as u64,
                tip,
                ranges: written.ranges,
                commit_sample: Vec::new(),
            });
            history.packs.push(pack);
        }
        assert!(history.segments.len() > 1, "seed={seed}");
        Self { origin, repository, history: history.into() }
    }

    fn list_objects(&self, arguments: &str) -> BTreeSet<String> {
        let listing = self.origin.run_git(&format!("rev-list --objects --no-object-names {arguments}"));
        listing.lines().map(String::from).collect()
    }

    /// Fetches the space-separated `names`, and checks that most objects needed no lookup.
    fn fetch_pack(&self, names: &str, lines: &[String]) -> Vec<u8> {
        let (mut body, mut response, cache) = (Vec::new(), Vec::new(), ObjectCache::new(64 << 20));
        for (index, oid) in self.origin.run_git(&format!("rev-parse {names}")).lines().enumerate() {
            let capabilities = if index == 0 { " ofs-delta thin-pack filter" } else { "" };
            encode_line(&mut body, format_args!("want {oid}{capabilities}"));
        }
        lines.iter().for_each(|line| encode_line(&mut body, line));
        body.extend_from_slice(b"00000009done\n");
        let Ok(Request::Fetch(request)) = parse_request(ProtocolVersion::V0, self.get_object_format(), &body)
        else {
            panic!("the request for names={names} is no fetch");
        };
        let reader = ObjectReader::new(self, &cache, CacheKey(1));
        let refs = take_snapshot(&self.repository, &request.get_ref_selection());
        self.repository.take_lookup_count();
        request.prepare_response(&reader, &refs).unwrap().write_response(&reader, &mut response).unwrap();
        let pack = response.split_off(response.windows(4).position(|bytes| bytes == b"PACK").unwrap());
        let (lookup_count, object_count) =
            (self.repository.take_lookup_count(), count_pack_objects(&pack) as usize);
        assert!(
            lookup_count < object_count / 2,
            "lookup_count={lookup_count}, object_count={object_count}, lines={lines:?}"
        );
        pack
    }
}

#[test]
fn sends_the_objects_of_stock_git_for_each_blob_size_limit() {
    for (seed, format) in SEEDS {
        let fixture = Fixture::new(seed, format);
        let blob_size: u64 = fixture.origin.run_git("cat-file -s main~9:d2/e0/f1").parse().unwrap();
        for limit in [0, 400, 1500, blob_size, blob_size + 1, 1 << 20] {
            for names in ["main", "main side main~9:d2/e0/f1"] {
                let pack = fixture.fetch_pack(names, &[format!("filter blob:limit={limit}")]);
                let clone = GitDirectory::init_repository(format);
                clone.pipe_git("index-pack --stdin", &pack);
                let expected = fixture.list_objects(&format!("--filter=blob:limit={limit} {names}"));
                assert_eq!(clone.list_objects(), expected, "seed={seed}, limit={limit}, names={names}");
                assert_eq!(count_pack_objects(&pack) as usize, expected.len(), "seed={seed}, limit={limit}");
            }
        }
    }
}

#[test]
fn unshallows_a_depth_one_clone_without_its_trees_and_blobs() {
    for (seed, format) in SEEDS {
        let fixture = Fixture::new(seed, format);
        // A shallow commit outside the segments is sent again.
        for (name, resent_count) in [("main", 1), ("main~2", 0), ("main~30", 0)] {
            for filter in [None, Some("blob:none"), Some("tree:0")] {
                let context = format!("seed={seed}, name={name}, filter={filter:?}");
                let option = filter.map(|filter| format!("--filter={filter}")).unwrap_or_default();
                let initial = fixture.list_objects(&format!("{option} --no-walk {name}"));
                let input: String = initial.iter().map(|oid| format!("{oid}\n")).collect();
                let clone = GitDirectory::init_repository(format);
                clone.pipe_git(
                    "index-pack --stdin",
                    &fixture.origin.pipe_git("pack-objects -q --stdout", input.as_bytes()),
                );

                let mut lines = vec![
                    format!("shallow {}", fixture.origin.resolve_name(name)),
                    format!("deepen {}", i32::MAX),
                ];
                lines.extend(filter.map(|filter| format!("filter {filter}")));
                let pack = fixture.fetch_pack("main", &lines);
                clone.pipe_git("index-pack --stdin --fix-thin", &pack);
                let expected = fixture.list_objects(&format!("{option} main"));
                assert_eq!(clone.list_objects(), expected, "{context}");
                let expected_count = expected.len() - initial.len() + resent_count;
                assert_eq!(count_pack_objects(&pack) as usize, expected_count, "{context}");
            }
        }
    }
}

#[test]
fn sends_a_delta_against_the_shallow_tree_for_a_file_that_has_changed_since_the_clone() {
    let fixture = Fixture::new(1, SHA1);
    let content: String =
        (0..4000u64).map(|number| format!("{:x}\n", number.wrapping_mul(0x9e37_79b9_7f4a_7c15))).collect();
    let (shallow_oid, _) =
        fixture.repository.commit_files(Some(fixture.origin.resolve_name("main")), &[("large", &content)]);
    let (tip, _) = fixture.repository.commit_files(Some(shallow_oid), &[("large", &(content + "end"))]);
    let lines = [format!("shallow {shallow_oid}"), format!("deepen {}", i32::MAX)];
    let [old_size, new_size] =
        [shallow_oid, tip].map(|oid| fixture.fetch_pack(&oid.to_string(), &lines).len());
    assert!(new_size < old_size + 1000, "old_size={old_size}, new_size={new_size}");
}
