//! Measures validation and pack generation on one thread, over a store with simulated lookup latency.
//!
//! - `measure push DEPTH...`: small pushes, for each delta depth limit.
//! - `measure monorepo OUTPUT_DIRECTORY`: fetches from 20,000 branches. Writes the pack and refs for stock Git.
//! - `measure import PACK_FILE [TIP_OID]`: validates a pack file, then fetches `TIP_OID` from it.
//! - `measure packs PACK_FILE...`: validates each pack file, which may be thin, on top of the earlier ones.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::delta::create_delta;
use refquorum_git::object::{Commit, FileMode, Signature};
use refquorum_git::upload_pack::{ProtocolVersion, RefSnapshot, Request, parse_request};
use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId, RefTarget};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FORMAT: ObjectFormat = ObjectFormat::Sha1;
const FILE_COUNT: usize = 20_000;
const CACHE_SIZE: u64 = 512 << 20;

struct SlowSource<'a>(&'a MemorySource);

fn spin_for(microseconds: u64) {
    let start = Instant::now();
    while start.elapsed() < Duration::from_micros(microseconds) {}
}

impl EntrySource for SlowSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        FORMAT
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        spin_for(10);
        self.0.find_entry(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        spin_for(1);
        self.0.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, _entry: &StoredEntry) {}
}

/// A monorepo of 40 x 5 directories with 100 files of about 3 KB each.
struct Workload {
    source: MemorySource,
    client_cache: ObjectCache,
    random: StdRng,
    time: i64,
}

fn format_path(index: usize) -> Vec<u8> {
    format!("services/service-{}/module-{}/source_file_{index}.rs", index / 500, index / 100 % 5).into()
}

impl Workload {
    fn create_repository() -> Result<(Self, ObjectId)> {
        let mut workload = Self {
            source: MemorySource::new(FORMAT),
            client_cache: ObjectCache::new(CACHE_SIZE),
            random: StdRng::seed_from_u64(1),
            time: 0,
        };
        let files = (0..FILE_COUNT)
            .map(|index| (index, (0..80).flat_map(|_| workload.create_line()).collect()))
            .collect();
        let commit = workload.create_commit(None, files)?;
        workload.store_pack(commit.pack, &Limits::default())?;
        Ok((workload, commit.oid))
    }

    fn get_reader(&self) -> ObjectReader<'_> {
        ObjectReader::new(&self.source, &self.client_cache, CacheKey(0))
    }

    fn create_line(&mut self) -> Vec<u8> {
        format!(
            "    let value_{} = compute({});\n",
            self.random.random_range(0..1000),
            self.random.random::<u32>()
        )
        .into()
    }

    fn create_commit(
        &mut self,
        parent: Option<ObjectId>,
        files: Vec<(usize, Vec<u8>)>,
    ) -> Result<BuiltCommit> {
        self.time += 1;
        let author = Signature {
            name: "Agent".into(),
            email: "agent@example.com".into(),
            unix_seconds: 1_700_000_000 + self.time,
            utc_offset_minutes: 0,
        };
        let changes = files.into_iter().map(|(index, content)| FileChange::Write {
            path: format_path(index),
            mode: Some(FileMode::FILE),
            content: content.into(),
        });
        build_commit(
            &self.get_reader(),
            &CommitRequest {
                parent,
                changes: changes.collect(),
                committer: author.clone(),
                author,
                message: "Edit".into(),
            },
        )
    }

    /// Returns a commit that edits three files of one service, with its thin pack of about 9 objects.
    fn create_push(&mut self, parent: ObjectId, service: usize) -> Result<(ObjectId, bytes::Bytes)> {
        let (mut files, mut deltas) = (Vec::new(), Vec::new());
        for index in
            [0, 1, 100].map(|offset| service % 40 * 500 + offset + 2 * self.random.random_range(0..4usize))
        {
            let (_, base_oid) =
                self.get_reader().find_path(&parent, &format_path(index))?.expect("every file exists");
            let base = self.get_reader().read_object(&base_oid)?.data;
            let content = [&base[..1000], &self.create_line(), &base[1000..]].concat();
            deltas.push((base_oid, create_delta(&base, &content)));
            files.push((index, content));
        }
        let commit = self.create_commit(Some(parent), files)?;
        // The builder stores blobs whole, whereas `git push` sends deltas.
        let mut writer = PackWriter::new(FORMAT);
        let mut input = &commit.pack[..];
        for _ in 0..pack::read_pack_header(&mut input)? {
            let (entry_type, size) = pack::read_entry_header(&mut input, FORMAT)?;
            let (data, stream_length) =
                pack::inflate_bytes(input, size).expect("the builder's pack is valid");
            input = &input[stream_length..];
            match entry_type {
                pack::EntryType::RefDelta { base } => _ = writer.add_ref_delta(&base, &data),
                pack::EntryType::Whole(ObjectKind::Commit) => {
                    _ = writer.add_object(ObjectKind::Commit, &data)
                }
                _ => {}
            }
        }
        deltas.iter().for_each(|(base, delta)| _ = writer.add_ref_delta(base, delta));
        Ok((commit.oid, writer.finish_pack()?.into()))
    }

    fn store_pack(&self, pack: bytes::Bytes, limits: &Limits) -> Result<()> {
        Ok(self.source.insert_pack(&index_pack(PackData::Memory(pack), &self.get_reader(), limits)?)?)
    }

    fn push_commit(&mut self, parent: ObjectId, service: usize) -> Result<ObjectId> {
        let (commit, pack) = self.create_push(parent, service)?;
        self.store_pack(pack, &Limits::default()).map(|()| commit)
    }
}

fn measure_pushes(depths: &[&str]) -> Result<()> {
    const PUSH_COUNT: usize = 6000;
    for depth in depths.iter().filter_map(|depth| depth.parse().ok()) {
        let limits = Limits { max_small_pack_delta_depth: depth, ..Limits::default() };
        let (mut workload, root) = Workload::create_repository()?;
        let node_caches = [(); 5].map(|()| ObjectCache::new(CACHE_SIZE / 4));
        let mut tips = [root; 50];
        let (mut durations, mut stored_size) = ([Duration::ZERO; 3], 0);
        for index in 0..PUSH_COUNT {
            let branch = index % tips.len();
            let (commit, pack) = workload.create_push(tips[branch], branch)?;
            let node_cache = &node_caches[workload.random.random_range(0..5usize)];
            let source = SlowSource(&workload.source);
            for (duration, cache) in
                durations.iter_mut().zip([&ObjectCache::new(1 << 20), node_cache, &workload.client_cache])
            {
                let start = Instant::now();
                let indexed = index_pack(
                    PackData::Memory(pack.clone()),
                    &ObjectReader::new(&source, cache, CacheKey(0)),
                    &limits,
                )?;
                *duration += start.elapsed();
                if let PackData::Memory(data) = indexed.data {
                    stored_size += data.len();
                }
            }
            workload.store_pack(pack, &limits)?;
            tips[branch] = commit;
        }
        let [cold, five_nodes, warm] = durations.map(|duration| duration / PUSH_COUNT as u32);
        println!(
            "depth {depth}: cold {cold:.0?}, five nodes {five_nodes:.0?}, warm {warm:.0?}, {} bytes per push",
            stored_size / 3 / PUSH_COUNT
        );
    }
    Ok(())
}

struct Branches(Vec<ObjectId>);

impl RefSnapshot for Branches {
    fn get_head_name(&self) -> &str {
        "refs/heads/main"
    }

    fn find_ref(&self, _name: &str) -> Option<RefTarget> {
        None
    }

    fn visit_refs(&self, _prefix: &str, visit_ref: &mut dyn FnMut(&str, &RefTarget)) {
        self.0.iter().for_each(|oid| visit_ref("refs/heads/branch", &RefTarget { oid: *oid, peeled: None }));
    }
}

fn measure_fetch(
    label: &str,
    source: &MemorySource,
    cache: &ObjectCache,
    wants: &[ObjectId],
    argument: &str,
) -> Result<()> {
    let mut body = b"0012command=fetch\n0001".to_vec();
    wants.iter().for_each(|oid| pkt_line::encode_line(&mut body, format_args!("want {oid}")));
    ["thin-pack", "ofs-delta", argument].iter().for_each(|line| pkt_line::encode_line(&mut body, line));
    pkt_line::encode_flush(&mut body);
    let (source, refs) = (SlowSource(source), Branches(wants.into()));
    let reader = ObjectReader::new(&source, cache, CacheKey(0));
    let mut output = flate2::CrcWriter::new(io::sink());
    let start = Instant::now();
    if let Request::Fetch(request) = parse_request(ProtocolVersion::V2, FORMAT, &body)? {
        request.prepare_response(&reader, &refs)?.write_response(&reader, &mut output)?;
    }
    println!(
        "{label}: {:.1?}, {} bytes, cache {} MB",
        start.elapsed(),
        output.crc().amount(),
        cache.get_size_bytes() >> 20
    );
    Ok(())
}

fn measure_monorepo(output_directory: &str) -> Result<()> {
    let (mut workload, mut main) = Workload::create_repository()?;
    let mut tips = Vec::new();
    for branch in 0..20_000 {
        if branch % 10 == 0 {
            main = workload.push_commit(main, branch / 10)?;
        }
        let first = workload.push_commit(main, branch)?;
        tips.push(workload.push_commit(first, branch)?);
    }
    let cache = ObjectCache::new(CACHE_SIZE);
    for _ in 0..3 {
        let previous_main = main;
        main = workload.push_commit(main, 0)?;
        tips.push(main);
        for label in ["one commit", "one commit, shared"] {
            measure_fetch(label, &workload.source, &cache, &[main], &format!("have {previous_main}"))?;
        }
        measure_fetch("depth 1", &workload.source, &cache, &[main], "deepen 1")?;
        measure_fetch("full", &workload.source, &cache, &tips, "done")?;
    }
    let mut refs = io::BufWriter::new(std::fs::File::create(format!("{output_directory}/refs.txt"))?);
    tips.iter()
        .enumerate()
        .try_for_each(|(index, oid)| writeln!(refs, "create refs/heads/b{index} {oid}"))?;
    writeln!(refs, "create refs/heads/main {main}")?;
    write_pack(
        &workload.get_reader(),
        &tips,
        &[],
        &PackOptions::THIN,
        &mut std::fs::File::create(format!("{output_directory}/all.pack"))?,
    )
}

fn measure_import(pack_path: &str, tip: Option<&str>) -> Result<()> {
    let mut file = refquorum_git::SpoolFile::create_named(&std::env::temp_dir())?;
    io::copy(&mut std::fs::File::open(pack_path)?, &mut file)?;
    let (source, cache) = (MemorySource::new(FORMAT), ObjectCache::new(CACHE_SIZE));
    let reader = ObjectReader::new(&source, &cache, CacheKey(1));
    let start = Instant::now();
    let indexed = index_pack(PackData::File(file), &reader, &Limits::default())?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default();
    println!("import: {:.1?}, {} objects, {peak_memory}", start.elapsed(), indexed.manifest.entries.len());
    let Some(tip) = tip.and_then(|hex| hex.parse().ok()) else { return Ok(()) };
    source.insert_pack(&indexed)?;
    let parent =
        Commit::parse_bytes(FORMAT, &reader.read_object(&tip)?.data).expect("the tip is a commit").parents[0];
    for oid in [parent, tip] {
        measure_fetch("depth 1", &source, &cache, &[oid], "deepen 1")?;
        measure_fetch("full", &source, &cache, &[oid], "done")?;
    }
    let start = Instant::now();
    ReachableSet::default().add_roots(&reader, [tip])?;
    println!("mark, without lookup latency: {:.1?}", start.elapsed());
    Ok(())
}

fn measure_packs(pack_paths: &[&str]) -> Result<()> {
    let source = MemorySource::new(FORMAT);
    for pack_path in pack_paths {
        let (data, cache) =
            (PackData::Memory(std::fs::read(pack_path)?.into()), ObjectCache::new(CACHE_SIZE));
        let (slow_source, start) = (SlowSource(&source), Instant::now());
        let pack =
            index_pack(data, &ObjectReader::new(&slow_source, &cache, CacheKey(1)), &Limits::default())?;
        let PackManifest { entries, prerequisites } = &pack.manifest;
        println!(
            "{pack_path}: {:.2?}, {} objects, {} prerequisites",
            start.elapsed(),
            entries.len(),
            prerequisites.len()
        );
        source.insert_pack(&pack)?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["push", ref depths @ ..] => measure_pushes(depths),
        ["monorepo", output_directory] => measure_monorepo(output_directory),
        ["packs", ref pack_paths @ ..] => measure_packs(pack_paths),
        ["import", pack_path, ref tip @ ..] => measure_import(pack_path, tip.first().copied()),
        _ => Err(Error::InvalidRequest(
            "expected push DEPTH..., monorepo OUTPUT_DIRECTORY or import PACK_FILE [TIP_OID]".into(),
        )),
    }
}
