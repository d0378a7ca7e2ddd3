//! Commits that add one file each, so that no two of them conflict.

use rand::RngExt;
use rand::rngs::SmallRng;
use refquorum_git::delta::create_delta;
use refquorum_git::object::{FileMode, TreeEntry, TreeIterator, encode_tree};
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::{ObjectFormat, ObjectId};

use super::{
    Commit, Directory, Monorepo, OID_LENGTH, ROOT_UNIX_SECONDS, TEXT_COMPRESSION_RATIO, add_whole_object,
    compute_oid, create_pack_writer, encode_commit, finish_pack,
};

/// Adds `entry` to the leaf directory that `directory_seed` selects, and returns the new oid of `directory`.
fn add_entry(
    directory: &Directory,
    directory_seed: u64,
    entry: TreeEntry<'_>,
    writer: &mut PackWriter,
) -> ObjectId {
    let subdirectory_count = directory.subdirectories.len() as u64;
    let data = match directory_seed.checked_rem(subdirectory_count) {
        Some(index) => {
            let ((offset, child), mut data) =
                (&directory.subdirectories[index as usize], directory.data.clone());
            let oid = add_entry(child, directory_seed / subdirectory_count, entry, writer);
            data[*offset as usize..][..OID_LENGTH].copy_from_slice(oid.as_bytes());
            data
        }
        None => {
            let entries = TreeIterator::new(ObjectFormat::Sha1, &directory.data).flatten();
            encode_tree(&mut entries.chain([entry]).collect::<Vec<_>>())
        }
    };
    writer.add_ref_delta(&directory.oid, &create_delta(&directory.data, &data));
    compute_oid(ObjectKind::Tree, &data)
}

impl Monorepo {
    /// Returns a child of `parent`, its new blob of about `compressed_size` bytes, and its thin pack.
    /// `message_random` determines only the commit message.
    pub fn build_addition(
        &self,
        parent: &Commit,
        directory_seed: u64,
        compressed_size: usize,
        random: &mut SmallRng,
        message_random: &mut SmallRng,
    ) -> (ObjectId, ObjectId, Vec<u8>) {
        let (name, mut writer) = (format!("added_{:016x}.rs", random.random::<u64>()), create_pack_writer());
        let mut text = format!("// {name}\n").into_bytes();
        self.text_generator.append_text(random, compressed_size * TEXT_COMPRESSION_RATIO, &mut text);
        let blob = add_whole_object(&mut writer, ObjectKind::Blob, &text);
        let entry = TreeEntry { mode: FileMode::FILE, name: name.as_bytes(), oid: blob };
        let tree = add_entry(&parent.root, directory_seed, entry, &mut writer);
        let commit =
            encode_commit(tree, [parent.oid], ROOT_UNIX_SECONDS + parent.generation + 1, message_random);
        (add_whole_object(&mut writer, ObjectKind::Commit, &commit), blob, finish_pack(writer))
    }
}
