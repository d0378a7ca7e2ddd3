//! Answers one round of a fetch.

use refquorum_types::{ObjectId, RefTarget};

use super::negotiation::is_ready;
use super::refs::{ALL_REFS_PREFIX, HEAD};
use super::shallow::{Deepen, ShallowUpdate, find_shortening_commit, select_reachable};
use super::{FetchResponse, ListRecord, ProtocolVersion, RefSelection, RefSnapshot};
use crate::advertisement::append_oid;
use crate::generate::{PackSpecification, TypedOid, look_up_haves, look_up_wants, peel_to_commits};
use crate::pkt_line::{
    Band, encode_band, encode_delimiter, encode_error, encode_flush, encode_line, encode_packet,
};
use crate::{BYTES_PER_OID, Error, ObjectKind, ObjectReader, OidMap, OidSet, PackOptions, Result};

const TAGS_PREFIX: &str = "refs/tags/";
/// With more wants, one pass over the branches costs less than looking up each want in the store.
const MAX_LOOKED_UP_WANT_COUNT: usize = 256;
const MAX_CHEAP_OID_COUNT: usize = 32;
/// After an acknowledgment, Git ends its negotiation once this many haves have got none, even if it has more.
const FINAL_HAVE_COUNT: usize = 256;
const ACKNOWLEDGMENTS_PACKET: &[u8] = b"0014acknowledgments\n";
const SHALLOW_INFO_PACKET: &[u8] = b"0011shallow-info\n";
const PACKFILE_PACKET: &[u8] = b"000dpackfile\n";
/// The start of each packet of less than 256 bytes.
const SHORT_PACKET_PREFIX: &[u8] = b"00";
/// An `ERR` packet with a message of this length is shorter than 256 bytes.
const MAX_LATE_ERROR_LENGTH: usize = 240;

/// How a v0 client expects common commits to be acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum AckMode {
    #[default]
    FirstOnly,
    Detailed,
}

#[derive(Debug, Default)]
pub struct FetchRequest {
    pub(super) version: ProtocolVersion,
    pub(super) wants: Vec<ObjectId>,
    pub(super) haves: Vec<ObjectId>,
    pub(super) shallow_oids: Vec<ObjectId>,
    pub(super) deepen: Deepen,
    pub(super) options: PackOptions,
    pub(super) includes_tags: bool,
    pub(super) uses_side_band: bool,
    pub(super) ack_mode: AckMode,
    /// False for a v0 request that ends after its wants, which asks only for the shallow list.
    pub(super) has_negotiation: bool,
    pub(super) allows_pack_without_done: bool,
    pub(super) is_done: bool,
}

fn find_ref(refs: &dyn RefSnapshot, name: &str) -> Option<RefTarget> {
    refs.find_ref(if name == HEAD { refs.get_head_name() } else { name })
}

/// Returns the full names that an abbreviated ref name can stand for.
pub fn expand_ref_name(name: &str) -> impl Iterator<Item = String> {
    let names =
        ["", "refs/", TAGS_PREFIX, "refs/heads/", "refs/remotes/"].map(|prefix| format!("{prefix}{name}"));
    names.into_iter().chain([format!("refs/remotes/{name}/HEAD")]).filter(|name| is_full_name(name))
}

fn is_full_name(name: &str) -> bool {
    name == HEAD || name.starts_with(ALL_REFS_PREFIX)
}

impl FetchRequest {
    /// Returns whether this round of the negotiation can end with a pack.
    pub fn can_send_pack(&self) -> bool {
        !self.wants.is_empty() && self.has_negotiation && (self.is_done || self.allows_pack_without_done)
    }

    fn list_ref_names(&self) -> impl Iterator<Item = String> {
        self.deepen.excluded_names.iter().flat_map(|name| expand_ref_name(name))
    }

    pub fn get_ref_selection(&self) -> RefSelection {
        let (head_names, names): (Vec<_>, _) = self.list_ref_names().partition(|name| name == HEAD);
        let prefix = if self.wants.len() > MAX_LOOKED_UP_WANT_COUNT || self.selects_shallow_by_refs() {
            Some(ALL_REFS_PREFIX)
        } else {
            (self.includes_tags && self.can_send_pack()).then_some(TAGS_PREFIX)
        };
        RefSelection {
            includes_head: !head_names.is_empty(),
            names,
            prefixes: prefix.into_iter().map(String::from).collect(),
        }
    }

    pub fn get_wants(&self) -> &[ObjectId] {
        &self.wants
    }

    pub fn uses_side_band(&self) -> bool {
        self.uses_side_band
    }

    /// Returns whether this is the version 0 request that asks only for the shallow list.
    pub(super) fn is_shallow_list_request(&self) -> bool {
        !self.has_negotiation
    }

    /// Returns whether the response can have a [`ListRecord`], which must be exchanged before it is sent.
    pub fn needs_list_record(&self) -> bool {
        let has_excluded_refs = !self.deepen.excluded_names.is_empty();
        self.version == ProtocolVersion::V0
            && !self.shallow_oids.is_empty()
            && (self.deepen.is_infinite() || self.deepen.extends_boundary() || has_excluded_refs)
            && (self.is_shallow_list_request() || self.can_send_pack())
    }

    /// Returns whether [`Self::prepare_covering_response`] can replace a response whose [`ListRecord`] may conflict. The
    /// other conflicts need a commit that is not stored, or would shorten a branch.
    pub fn has_covering_response(&self) -> bool {
        !self.deepen.excluded_names.is_empty() && self.can_send_pack()
    }

    /// Returns the bytes that start the response whatever the repository holds.
    pub fn get_response_prefix(&self) -> &'static [u8] {
        match self.version {
            ProtocolVersion::V0 if self.has_negotiation || self.deepen.is_requested() => SHORT_PACKET_PREFIX,
            ProtocolVersion::V2 if !self.is_done => ACKNOWLEDGMENTS_PACKET,
            _ if !self.can_send_pack() => b"",
            _ if self.has_shallow_info() => SHALLOW_INFO_PACKET,
            _ => PACKFILE_PACKET,
        }
    }

    /// Returns a response that starts with [`Self::get_response_prefix`] and reports a failure.
    pub fn encode_late_error(&self, message: &str) -> Vec<u8> {
        let (prefix, message) =
            (self.get_response_prefix(), &message[..message.floor_char_boundary(MAX_LATE_ERROR_LENGTH)]);
        let mut output = if prefix == SHORT_PACKET_PREFIX { Vec::new() } else { prefix.to_vec() };
        match prefix {
            PACKFILE_PACKET => encode_band(&mut output, Band::Fatal, format!("{message}\n").as_bytes()),
            _ => encode_error(&mut output, message),
        }
        output
    }

    fn has_shallow_info(&self) -> bool {
        self.deepen.is_requested() || !self.shallow_oids.is_empty()
    }

    /// Returns the shallow commits of the client if the pack must extend each that is stored, even if no ref reaches it.
    pub fn get_unshallowed_oids(&self) -> &[ObjectId] {
        let has_separate_pack = self.version == ProtocolVersion::V0 && self.deepen.extends_boundary();
        if self.deepen.is_infinite() || has_separate_pack { &self.shallow_oids } else { &[] }
    }

    /// `--deepen` extends the shallow commits that a ref reaches, because Git omits the unchanged refs from its wants.
    fn selects_shallow_by_refs(&self) -> bool {
        // The other rounds of version 0 only repeat the list, which the client ignores.
        let is_checked_round =
            self.is_shallow_list_request() || self.is_done || self.haves.len() >= FINAL_HAVE_COUNT;
        self.deepen.extends_boundary()
            && !self.shallow_oids.is_empty()
            && (self.version == ProtocolVersion::V2 || is_checked_round)
    }

    fn compute_shallow_update(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
        wants: &[TypedOid],
        haves: &[TypedOid],
        client_shallow: &[ObjectId],
    ) -> Result<ShallowUpdate> {
        let excluded_commits = self.resolve_excluded_commits(reader, refs)?;
        let (want_commits, have_commits) = (peel_to_commits(reader, wants)?, peel_to_commits(reader, haves)?);
        // Each request of a version 0 fetch has other haves, and all must get the same list.
        let final_haves = (self.version == ProtocolVersion::V2).then_some(&have_commits[..]);
        let compute_update = |extended_commits: &[ObjectId]| {
            self.deepen.compute_update(
                reader,
                &want_commits,
                client_shallow,
                extended_commits,
                &excluded_commits,
                final_haves,
            )
        };
        if !self.selects_shallow_by_refs() {
            return compute_update(client_shallow);
        }
        let mut oids = want_commits.clone();
        refs.visit_refs(ALL_REFS_PREFIX, &mut |_, target| oids.push(target.peeled.unwrap_or(target.oid)));
        reader.charge_bytes(2 * BYTES_PER_OID * oids.len())?;
        let ref_commits = peel_to_commits(reader, &look_up_haves(reader, &oids)?)?;
        let update = compute_update(&select_reachable(reader, client_shallow, &ref_commits)?)?;

        // The client leaves its clone unchanged if the request for the pack fails.
        let check_history = |tips: &[ObjectId], explanation: &str| {
            find_shortening_commit(reader, &update.shallow, tips, client_shallow)?.map_or(Ok(()), |oid| {
                Err(Error::InvalidRequest(format!("--deepen would make commit {oid} shallow, {explanation}")))
            })
        };
        if self.may_omit_haves(haves.len()) {
            check_history(
                &ref_commits,
                "which may shorten a branch that the client has not reported; repeat the fetch with \
                 --negotiation-tip='refs/remotes/REMOTE/*'",
            )?;
        }
        if self.version == ProtocolVersion::V2 || self.is_shallow_list_request() {
            return Ok(update);
        }
        check_history(&have_commits, "which shortens a branch of the clone; use protocol version 2")?;
        // The pack extends each stored commit, so that it covers the earlier list even if a ref has moved since.
        let mut pack_update = compute_update(client_shallow)?;
        if pack_update.shallow != update.shallow
            && find_shortening_commit(reader, &pack_update.shallow, &have_commits, client_shallow)?.is_some()
        {
            let checked_commits: OidSet = update.unshallow.into_iter().collect();
            pack_update.conflicting_commits =
                client_shallow.iter().copied().filter(|oid| !checked_commits.contains(oid)).collect();
        }
        Ok(pack_update)
    }

    /// Returns whether Git ends its negotiation with this round because of commits that the repository lacks.
    fn may_omit_haves(&self, stored_count: usize) -> bool {
        match self.version {
            ProtocolVersion::V0 => {
                !self.is_done && stored_count > 0 && self.haves.len() - stored_count >= FINAL_HAVE_COUNT
            }
            // A negotiation that has run to its end repeats only stored haves in its last request.
            ProtocolVersion::V2 => self.haves.len() >= FINAL_HAVE_COUNT && stored_count < FINAL_HAVE_COUNT,
        }
    }

    /// Returns the oids to pin until the response ends. Some may not be stored, which is not an error here.
    pub fn list_pin_oids(&self, refs: &dyn RefSnapshot) -> Vec<ObjectId> {
        let ref_oids = self.list_ref_names().filter_map(|name| Some(find_ref(refs, &name)?.oid));
        [&self.wants, &self.haves, &self.shallow_oids]
            .into_iter()
            .flatten()
            .copied()
            .chain(ref_oids)
            .collect()
    }

    /// Returns the first want, if the request can end with a pack and has a depth or no haves.
    pub fn find_clone_tip(&self) -> Option<ObjectId> {
        let is_clone = (self.deepen.is_requested() || self.haves.is_empty()) && self.can_send_pack();
        self.wants.first().copied().filter(|_| is_clone)
    }

    /// Returns whether this round asks for the pack of a clone with `--depth=1`.
    pub fn is_depth_one_clone(&self) -> bool {
        self.deepen.depth == Some(1) && self.haves.is_empty() && self.can_send_pack()
    }

    /// Returns the value of the default branch, if the request can end with a pack that adds it.
    pub fn find_fetched_head(&self, refs: &dyn RefSnapshot) -> Option<ObjectId> {
        let head = find_ref(refs, HEAD)?.oid;
        (self.wants.contains(&head) && self.can_send_pack() && !self.haves.contains(&head)).then_some(head)
    }

    /// Returns whether the whole response costs only a few object lookups and is small.
    pub fn is_cheap(&self) -> bool {
        self.is_small()
            && (self.wants.iter().all(|want| self.haves.contains(want))
                || !(self.can_send_pack() || self.reports_readiness()))
    }

    /// Returns the response if that costs a few object lookups, a pass over the tags, and the copy of a small
    /// cached pack. [`Self::prepare_response`] reports any error.
    pub fn find_cached_response(&self, reader: &ObjectReader<'_>, refs: &dyn RefSnapshot) -> Option<Vec<u8>> {
        // The search for a common commit follows first parents first, so it ends at once.
        let is_near_have = |want: ObjectId| {
            self.haves.contains(&want)
                || reader
                    .load_commit(&want, |commit| commit.parents.first().copied())
                    .is_ok_and(|parent| parent.is_some_and(|parent| self.haves.contains(&parent)))
        };
        if !self.is_small() || self.reports_readiness() && !self.wants.iter().copied().all(is_near_have) {
            return None;
        }
        self.prepare_response(reader, refs).ok()?.encode_from_cache(reader)
    }

    fn is_small(&self) -> bool {
        let oid_count = self.wants.len() + self.haves.len() + self.shallow_oids.len();
        oid_count <= MAX_CHEAP_OID_COUNT && !self.deepen.is_requested()
    }

    fn reports_readiness(&self) -> bool {
        !self.is_done && (self.allows_pack_without_done || self.ack_mode == AckMode::Detailed)
    }

    /// Negotiates. Every error in the request, such as [`Error::UnknownWant`], is raised here:
    /// send it with [`crate::pkt_line::encode_error`].
    pub fn prepare_response(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
    ) -> Result<FetchResponse> {
        self.build_response(reader, refs, false)
    }

    /// Like [`Self::prepare_response`], but safe whatever values the excluded refs had for the shallow list of the client.
    /// Its pack has the whole history if the client could not detect that it lacks a part of that list.
    pub fn prepare_covering_response(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
    ) -> Result<FetchResponse> {
        self.build_response(reader, refs, true)
    }

    fn build_response(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
        covers_every_list: bool,
    ) -> Result<FetchResponse> {
        let wants = self.look_up_all_wants(reader, refs)?;
        let haves = look_up_haves(reader, &self.haves)?;
        // A relative depth needs all haves, so that it shortens no branch.
        let is_ready = self.reports_readiness()
            && !self.deepen.extends_boundary()
            && !wants.is_empty()
            && check_readiness(reader, &wants, &haves)?;
        let has_pack = self.can_send_pack() && (self.is_done || is_ready);

        let mut client_shallow = Vec::new();
        let mut update = ShallowUpdate::default();
        if has_pack || self.version == ProtocolVersion::V0 {
            let stored_objects = look_up_haves(reader, &self.shallow_oids)?.into_iter();
            client_shallow
                .extend(stored_objects.filter(|(_, kind)| *kind == ObjectKind::Commit).map(|(oid, _)| oid));
            if self.deepen.is_requested() {
                update = self.compute_shallow_update(reader, refs, &wants, &haves, &client_shallow)?;
            }
        }
        let has_record = self.needs_list_record() && (has_pack || self.is_shallow_list_request());
        let list_record =
            has_record.then(|| ListRecord::from_update(self, &update, &client_shallow)).flatten();
        let mut preamble = Vec::new();
        match self.version {
            ProtocolVersion::V0 => self.encode_v0_preamble(&mut preamble, &update, &haves, is_ready),
            ProtocolVersion::V2 => {
                self.encode_v2_acknowledgments(&mut preamble, &haves, is_ready);
                if has_pack {
                    self.encode_v2_pack_sections(&mut preamble, &update);
                }
            }
        }
        let mut pack = None;
        if has_pack {
            if covers_every_list
                && self.deepen.may_extend_beyond_wants(
                    reader,
                    &peel_to_commits(reader, &wants)?,
                    &client_shallow,
                )?
            {
                update = ShallowUpdate { unshallow: client_shallow.clone(), ..ShallowUpdate::default() };
            }
            let specification = PackSpecification {
                wants,
                haves,
                has_exact_boundary: false,
                shallow_commits: client_shallow,
                optional_tags: Vec::new(),
                options: self.options,
            };
            pack = Some(self.complete_specification(reader, refs, specification, update)?);
        }
        Ok(FetchResponse { list_record, preamble, pack, uses_side_band: self.uses_side_band })
    }

    fn look_up_all_wants(&self, reader: &ObjectReader<'_>, refs: &dyn RefSnapshot) -> Result<Vec<TypedOid>> {
        // A branch of the snapshot points to a stored commit.
        let mut known_kinds = OidMap::default();
        if self.wants.len() > MAX_LOOKED_UP_WANT_COUNT {
            refs.visit_refs("refs/heads/", &mut |_, target| {
                _ = known_kinds.insert(target.oid, ObjectKind::Commit)
            });
        }
        look_up_wants(reader, &self.wants, |oid| known_kinds.get(oid).copied())
    }

    fn resolve_excluded_commits(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
    ) -> Result<Vec<ObjectId>> {
        let mut oids = Vec::new();
        for name in &self.deepen.excluded_names {
            match expand_ref_name(name).filter_map(|name| find_ref(refs, &name)).collect::<Vec<_>>()[..] {
                [] => return Err(Error::UnknownRef { name: name.clone() }),
                [target] => oids.push(target.oid),
                _ => return Err(Error::InvalidRequest(format!("deepen-not {name:?} is ambiguous"))),
            }
        }
        peel_to_commits(reader, &look_up_wants(reader, &oids, |_| None)?)
    }

    fn complete_specification(
        &self,
        reader: &ObjectReader<'_>,
        refs: &dyn RefSnapshot,
        mut specification: PackSpecification,
        update: ShallowUpdate,
    ) -> Result<PackSpecification> {
        // An unshallowed commit stays a boundary for the haves, and its parents become wants.
        specification.haves.splice(..0, update.unshallow.iter().rev().map(|oid| (*oid, ObjectKind::Commit)));
        for oid in update.unshallow {
            let parents = reader.load_commit(&oid, |commit| commit.parents)?;
            specification.wants.extend(parents.into_iter().map(|parent| (parent, ObjectKind::Commit)));
        }
        specification.shallow_commits.extend(update.shallow);
        if self.includes_tags && !is_up_to_date(&specification.wants, &specification.haves) {
            refs.visit_refs(TAGS_PREFIX, &mut |_, target| {
                specification.optional_tags.extend(target.peeled.map(|peeled| (target.oid, peeled)))
            });
        }
        Ok(specification)
    }

    fn encode_v0_preamble(
        &self,
        output: &mut Vec<u8>,
        update: &ShallowUpdate,
        haves: &[TypedOid],
        is_ready: bool,
    ) {
        if self.deepen.is_requested() {
            encode_shallow_update(output, update);
            encode_flush(output);
        }
        if !self.has_negotiation {
            return;
        }
        let (Some((first_have, _)), Some((last_have, _))) = (haves.first(), haves.last()) else {
            // Another replica may have acknowledged a have, after which Git accepts only an ACK before the pack.
            return match self.haves.last().filter(|_| self.is_done && self.ack_mode == AckMode::Detailed) {
                Some(oid) => encode_line(output, format_args!("ACK {oid}")),
                None => encode_line(output, "NAK"),
            };
        };
        if self.ack_mode == AckMode::FirstOnly {
            return encode_line(output, format_args!("ACK {first_have}"));
        }
        haves.iter().for_each(|(oid, _)| encode_line(output, format_args!("ACK {oid} common")));
        if is_ready {
            encode_line(output, format_args!("ACK {last_have} ready"));
        }
        if !self.is_done {
            encode_line(output, "NAK");
        }
        if self.is_done || (is_ready && self.allows_pack_without_done) {
            encode_line(output, format_args!("ACK {last_have}"));
        }
    }

    fn encode_v2_acknowledgments(&self, output: &mut Vec<u8>, haves: &[TypedOid], is_ready: bool) {
        if self.is_done {
            return;
        }
        output.extend_from_slice(ACKNOWLEDGMENTS_PACKET);
        if haves.is_empty() {
            encode_line(output, "NAK");
        }
        haves.iter().for_each(|(oid, _)| encode_line(output, format_args!("ACK {oid}")));
        if is_ready {
            encode_line(output, "ready");
            encode_delimiter(output);
        } else {
            encode_flush(output);
        }
    }

    fn encode_v2_pack_sections(&self, output: &mut Vec<u8>, update: &ShallowUpdate) {
        if self.has_shallow_info() {
            output.extend_from_slice(SHALLOW_INFO_PACKET);
            encode_shallow_update(output, update);
            encode_delimiter(output);
        }
        output.extend_from_slice(PACKFILE_PACKET);
    }
}

fn is_up_to_date(wants: &[TypedOid], haves: &[TypedOid]) -> bool {
    let have_oids: OidSet = haves.iter().map(|(oid, _)| *oid).collect();
    wants.iter().all(|(oid, _)| have_oids.contains(oid))
}

fn check_readiness(reader: &ObjectReader<'_>, wants: &[TypedOid], haves: &[TypedOid]) -> Result<bool> {
    Ok(is_up_to_date(wants, haves)
        || is_ready(reader, &peel_to_commits(reader, wants)?, &peel_to_commits(reader, haves)?)?)
}

fn encode_shallow_update(output: &mut Vec<u8>, update: &ShallowUpdate) {
    // Without an LF, as Git sends them.
    for (keyword, oids) in [("shallow ", &update.shallow), ("unshallow ", &update.unshallow)] {
        for oid in oids {
            encode_packet(output, |payload| {
                payload.extend_from_slice(keyword.as_bytes());
                append_oid(payload, oid);
            });
        }
    }
}
