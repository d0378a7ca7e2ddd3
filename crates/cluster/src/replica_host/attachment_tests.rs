use std::time::Duration;

use refquorum_git::{EntrySource, IndexedPack, ObjectKind, PackData, PackWriter, hash_object, index_pack};
use refquorum_types::{ObjectFormat, ObjectId, RefName};

use super::frames::MAX_VERIFYING_FRAME_COUNT;
use crate::RefUpdate;
use crate::object_transfer::attachment::{Attachment, encode_attachment, store_attachment};
use crate::test_node::{TestNode, wait_until};

fn build_blob_pack(content: &[u8]) -> (ObjectId, PackData) {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    writer.add_object(ObjectKind::Blob, content);
    let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Blob, content).unwrap();
    (oid, PackData::Memory(writer.finish_pack().unwrap().into()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verifies_the_duplicates_of_an_attachment_that_is_not_inserted() {
    for is_deferred in [true, false] {
        let nodes = TestNode::start_cluster().await;
        let repository = TestNode::create_repository(&nodes).await.remove(0);
        let transfer = &repository.repositories.replicas.transfer;
        let (target, objects) = (transfer.create_target(repository.get_id()), &repository.handle.objects);
        let build_pack = || {
            index_pack(
                build_blob_pack(b"duplicate").1,
                &transfer.build_reader(&target),
                &transfer.pack_limits,
            )
            .unwrap()
        };
        let mut pack = build_pack();
        let damaged_pack = IndexedPack { data: PackData::Memory(vec![0xff; 256].into()), ..build_pack() };
        let (oid, _pin) = (pack.manifest.entries[0].oid, objects.insert_pack(damaged_pack).unwrap());

        match is_deferred {
            true => pack.manifest.prerequisites.push(build_blob_pack(b"absent").0),
            false => target.gate.set_erasure_count(1),
        }
        assert!(store_attachment(&target, Attachment::new(encode_attachment(&pack).unwrap(), 0)).is_none());
        assert_eq!(target.deferred_attachments.is_empty(), !is_deferred);
        assert_eq!(objects.list_damaged_objects(), [oid], "is_deferred={is_deferred}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drops_the_frames_with_large_duplicates_above_the_limit() {
    let nodes = TestNode::start_cluster().await;
    let (replicas, content) = (TestNode::create_repository(&nodes).await, vec![0; 1 << 20]);
    let push_blob = async |name| {
        let (oid, pack) = build_blob_pack(&content);
        let updates = [RefUpdate { name: RefName::from_trusted(name), old_oid: None, new_oid: Some(oid) }];
        let results = replicas[0].update_refs(&TestNode::build_writer(), &updates, true, Some(pack)).await;
        assert_eq!(results.unwrap(), [Ok(())]);
        oid
    };
    let (oid, mut permits) = (push_blob("refs/tags/a").await, Vec::new());
    for replica in &replicas {
        wait_until("the replica has the blob", || replica.handle.objects.find_entry(&oid).unwrap().is_some())
            .await;
        let storage = &replica.repositories.context.storage;
        storage.wait_until_indexed(storage.get_last_position()).await;
        let semaphore = &replica.repositories.replicas.verifying_frames;
        permits.push(semaphore.acquire_many(MAX_VERIFYING_FRAME_COUNT as u32).await.unwrap());
    }
    let mut push = std::pin::pin!(push_blob("refs/tags/b"));
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut push).await.is_err());
    drop(permits);
    push.await;
}
