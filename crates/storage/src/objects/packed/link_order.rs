//! Orders young objects so that a branch pack can end after any of them, in 20 bytes of memory per object.

use std::io;

use refquorum_git::EntrySource;
use refquorum_git::ObjectKind;
use refquorum_git::object::visit_links;

use super::MaintenanceSource;
use crate::objects::census::{Census, Rank};
use crate::objects::convert_git_error;

/// Returns `ranks` with each object after those that it links to, and each blob after its delta base.
pub(super) fn sort_topologically(
    source: &MaintenanceSource<'_>,
    census: &Census,
    mut ranks: Vec<Rank>,
) -> io::Result<Vec<Rank>> {
    ranks.sort_unstable();
    let visit_targets = |index: u32, visit_target: &mut dyn FnMut(u32)| {
        source.pace_step()?;
        let (entry, mut oids) = (census.entries.read_entry(ranks[index as usize] as usize)?, Vec::new());
        if entry.header.kind == ObjectKind::Blob {
            // The base of a tree or commit may link to its delta, which a pack can store without that base.
            oids.extend(entry.header.delta.map(|delta| delta.base));
        } else {
            let object = source.get_reader().read_object(&entry.oid).map_err(convert_git_error)?;
            visit_links(source.get_object_format(), object.kind, &object.data, |oid, _| oids.push(oid))
                .map_err(io::Error::other)?;
        }
        for oid in oids {
            if let Some((rank, _)) = census.find_entry(&oid, census.find_candidates(&oid))?
                && let Ok(target) = ranks.binary_search(&rank)
            {
                visit_target(target as u32);
            }
        }
        io::Result::Ok(())
    };
    let (indexes, mut referrer_counts) = (0..ranks.len() as u32, vec![0u64; ranks.len()]);
    for index in indexes.clone() {
        visit_targets(index, &mut |target| referrer_counts[target as usize] += 1)?;
    }
    let mut pending: Vec<_> = indexes.filter(|index| referrer_counts[*index as usize] == 0).collect();
    let mut order = Vec::with_capacity(ranks.len());
    while let Some(index) = pending.pop() {
        order.push(ranks[index as usize]);
        visit_targets(index, &mut |target| {
            referrer_counts[target as usize] -= 1;
            pending.extend((referrer_counts[target as usize] == 0).then_some(target));
        })?;
    }
    // Only blobs remain, whose young deltas duplicate packed objects and form a cycle.
    order.extend(ranks.iter().zip(referrer_counts).filter(|(_, count)| *count > 0).map(|(rank, _)| rank));
    order.reverse();
    Ok(order)
}
