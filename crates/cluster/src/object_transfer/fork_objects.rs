//! Gives a fork the objects of its first commit from the local replica of its source.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use refquorum_git::{ShortagePolicy, charge_peer_pack, read_peer_pack, write_peer_pack};
use refquorum_storage::Pin;
use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::fetch::MAX_LOGGED_PACK_SIZE;
use super::{ObjectTransfer, TransferTarget};
use crate::NodeContext;
use crate::environment::BlockingPool;
use crate::rpc::RpcResult;

/// The forks of one source for which a node links and copies objects at once. Each occupies a thread.
pub(super) const MAX_CONCURRENT_FORK_COUNT: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForkContent {
    pub commit: ObjectId,
    /// The default branch of the fork.
    pub branch: RefName,
    /// The default branch of the source, and its merge base with `commit`.
    pub shared_history: Option<(RefName, ObjectId)>,
}

struct CheckedWriter<'a, W>(&'a NodeContext, W);

impl<W: Write> Write for CheckedWriter<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.check_spool_space(bytes.len())?;
        self.1.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.1.flush()
    }
}

impl ObjectTransfer {
    /// Stores exactly what `content.commit` reaches in `fork`, and pins it. `pin_source` pins that commit in `source`.
    /// The fetches of the commit wait meanwhile, because they would copy every object.
    pub(crate) async fn store_fork_objects(
        self: &Arc<Self>,
        source: Arc<TransferTarget>,
        fork: Arc<TransferTarget>,
        content: ForkContent,
        pin_source: impl Future<Output = RpcResult<Pin>>,
    ) -> RpcResult<Pin> {
        let permit = fork.gate.acquire_permit()?;
        if permit.erasure_count > 0 {
            return Err("the fork has had an erasure since its creation".into());
        }
        let pin = fork.objects.pin_objects(&[content.commit])?;
        if pin.is_complete() {
            return Ok(pin);
        }
        let own_fetch = watch::Sender::default();
        fork.transfers.register_transfer(&[content.commit], &own_fetch.subscribe());
        let store_objects = async {
            let source_pin = pin_source.await?;
            if !source_pin.is_complete() {
                return Err(format!("the replica of the source lacks the commit {}", content.commit).into());
            }
            let _thread_permit = source.fork_permits.acquire().await?;
            let (transfer, source, fork) = (self.clone(), source.clone(), fork.clone());
            let copy_objects = move || {
                let _guards = (permit, source_pin);
                transfer.link_and_copy_objects(&source, &fork, &content)
            };
            self.context.run_in_pool(BlockingPool::NormalPriority, copy_objects).await
        };
        self.finish_transfer(&fork, own_fetch, store_objects.await).await.map(|()| pin)
    }

    fn link_and_copy_objects(
        &self,
        source: &TransferTarget,
        fork: &TransferTarget,
        ForkContent { commit, branch, shared_history }: &ForkContent,
    ) -> RpcResult<()> {
        if let Some((source_branch, merge_base)) = shared_history {
            source.objects.pack_for_sharing(source_branch, *merge_base)?;
        }
        let segments = fork.objects.link_reachable_segments(&source.objects, *commit, branch)?;
        let haves = Vec::from_iter(segments.as_ref().map(|(tip, _pin)| *tip));
        if haves == [*commit] {
            return Ok(());
        }
        let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let mut file = self.context.create_spool_file()?;
        let mut output = BufWriter::new(CheckedWriter(&self.context, &mut file));
        let reader = self.build_reader(source).with_reservation(&reservation);
        write_peer_pack(&reader, &[*commit], &haves, false, &mut output)?;
        output.into_inner().map_err(|error| error.into_error())?;
        let size = file.get_content().get_size();
        self.context.check_spool_space(size as usize)?;
        let input = charge_peer_pack(file.get_content().open_range(0..size), &reservation)?;
        let pack = read_peer_pack(input, MAX_LOGGED_PACK_SIZE, &self.pack_limits.temporary_directory)?;
        Ok(fork.objects.insert_pushed_pack(pack, None).map(drop)?)
    }
}
