//! A small repository for the targets that parse Git input.

use std::sync::LazyLock;

use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{
    CacheKey, IndexedPack, Limits, MemorySource, ObjectCache, ObjectKind, ObjectReader, PackData,
    PackOptions, Result, index_pack, write_pack,
};
use refquorum_types::{ObjectFormat, ObjectId};

pub const FORMAT: ObjectFormat = ObjectFormat::Sha1;

/// Cached objects must not pass from one input to the next, so each `Repository` has a new key.
static CACHE: LazyLock<ObjectCache> = LazyLock::new(|| ObjectCache::new(16 << 20));

pub struct Repository {
    pub source: MemorySource,
    /// A blob, a tree, a commit, its child, and a tag of the child.
    pub oids: [ObjectId; 5],
    cache_key: CacheKey,
}

impl Repository {
    pub fn create_sample() -> Self {
        let source = MemorySource::new(FORMAT);
        let insert_object = |kind, data: &[u8]| source.insert_object(kind, data).unwrap();
        let blob = insert_object(ObjectKind::Blob, b"[submodule \"a\"]\n\tpath = a\n\turl = ../a.git\n");
        let create_entry = |name| TreeEntry { mode: FileMode::FILE, name, oid: blob };
        let mut entries = [&b".gitmodules"[..], b"a", b"a.b"].map(create_entry);
        let tree = insert_object(ObjectKind::Tree, &encode_tree(&mut entries));
        let insert_commit = |parents: &str| {
            let text = format!("tree {tree}\n{parents}author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\nm\n");
            insert_object(ObjectKind::Commit, text.as_bytes())
        };
        let parent = insert_commit("");
        let child = insert_commit(&format!("parent {parent}\n"));
        let tag =
            insert_object(ObjectKind::Tag, format!("object {child}\ntype commit\ntag v\n\n").as_bytes());
        Self { source, oids: [blob, tree, parent, child, tag], cache_key: CacheKey(rand::random()) }
    }

    pub fn get_reader(&self) -> ObjectReader<'_> {
        ObjectReader::new(&self.source, &CACHE, self.cache_key)
    }

    pub fn validate_pack(&self, pack: Vec<u8>) -> Result<IndexedPack> {
        let limits = Limits { max_inflated_size: 20 << 20, ..Limits::default() };
        index_pack(PackData::Memory(pack.into()), &self.get_reader(), &limits)
    }

    /// Checks that `pack` is either rejected as invalid input, or can be stored and sent to another replica.
    pub fn check_pack(&self, pack: Vec<u8>) {
        let pack = match self.validate_pack(pack) {
            Ok(pack) => pack,
            Err(error) => return assert!(error.is_client_error(), "{error}"),
        };
        self.source.insert_pack(&pack).unwrap();
        let wants: Vec<_> = pack.manifest.entries.iter().map(|entry| entry.oid).collect();
        let mut output = Vec::new();
        write_pack(&self.get_reader(), &wants, &[], &PackOptions::THIN, &mut output).unwrap();
        let replica = MemorySource::new(FORMAT);
        let reader = ObjectReader::new(&replica, &CACHE, CacheKey(rand::random()));
        index_pack(PackData::Memory(output.into()), &reader, &Limits::default()).unwrap();
    }

    /// Replaces the bytes `0xf0` to `0xf4` by the sample oids in hexadecimal, and `0xf8` to `0xfc` by the same
    /// in binary. The fuzzer cannot guess an oid.
    pub fn expand_oids(&self, input: &[u8]) -> Vec<u8> {
        let expand_byte = |byte: &u8| match *byte {
            0xf0..=0xf4 => self.oids[usize::from(byte - 0xf0)].to_string().into_bytes(),
            0xf8..=0xfc => self.oids[usize::from(byte - 0xf8)].as_slice().to_vec(),
            byte => vec![byte],
        };
        input.iter().flat_map(expand_byte).collect()
    }

    /// Encodes each `|`-separated part of `input` as a packet. An empty part is a flush, and `-` a delimiter.
    pub fn encode_packets(&self, input: &[u8]) -> Vec<u8> {
        let encode_part = |part: &[u8]| match &self.expand_oids(part)[..] {
            b"" => b"0000".to_vec(),
            b"-" => b"0001".to_vec(),
            data => [format!("{:04x}", data.len() + 4).as_bytes(), data].concat(),
        };
        input.split(|byte| *byte == b'|').flat_map(encode_part).collect()
    }
}
