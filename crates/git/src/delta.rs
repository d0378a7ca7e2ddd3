//! Git's delta format: copy and insert instructions that build an object from a base.

use std::io::{self, Read};

use crate::{Error, Result};

const MAX_INSERT_LENGTH: usize = 0x7f;
const MAX_COPY_LENGTH: usize = 0xff_ffff;
/// Length of the base blocks that [`create_delta`] indexes, and so its shortest match.
const BLOCK_LENGTH: usize = 16;

/// Encodes delta instructions. Their output lengths must add up to `result_size`.
pub struct DeltaEncoder(Vec<u8>);

impl DeltaEncoder {
    pub fn new(base_size: usize, result_size: usize) -> Self {
        let mut delta = Vec::with_capacity(64);
        for mut size in [base_size, result_size] {
            while size >= 0x80 {
                delta.push(size as u8 | 0x80);
                size >>= 7;
            }
            delta.push(size as u8);
        }
        Self(delta)
    }

    /// Copies `length` bytes from `offset` in the base. The range must lie in the first 4 GiB.
    pub fn copy_range(&mut self, mut offset: usize, length: usize) {
        let end = offset + length;
        while offset < end {
            let chunk_length = (end - offset).min(MAX_COPY_LENGTH);
            let opcode_index = self.0.len();
            self.0.push(0x80);
            let operands = offset as u64 | (chunk_length as u64) << 32;
            for (index, byte) in operands.to_le_bytes().into_iter().enumerate().filter(|(_, byte)| *byte != 0)
            {
                self.0[opcode_index] |= 1 << index;
                self.0.push(byte);
            }
            offset += chunk_length;
        }
    }

    pub fn insert_bytes(&mut self, data: &[u8]) {
        for chunk in data.chunks(MAX_INSERT_LENGTH) {
            self.0.push(chunk.len() as u8);
            self.0.extend_from_slice(chunk);
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

/// Decodes a delta and checks its instructions against the sizes in its header.
pub(crate) struct DeltaDecoder<R> {
    input: R,
    base_size: u64,
    pub(crate) result_size: u64,
}

pub(crate) enum Instruction<'a> {
    Copy { offset: u64, length: usize },
    Insert(&'a [u8]),
}

fn reject_delta(reason: impl std::fmt::Display) -> Error {
    Error::InvalidPack(format!("invalid delta: {reason}"))
}

#[inline]
fn read_bytes(input: &mut impl Read, buffer: &mut [u8]) -> Result<()> {
    input.read_exact(buffer).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => reject_delta("truncated instructions"),
        _ => error.into(),
    })
}

#[inline]
fn read_byte(input: &mut impl Read) -> Result<u8> {
    let mut byte = [0];
    read_bytes(input, &mut byte).map(|()| byte[0])
}

fn read_size(input: &mut impl Read) -> Result<u64> {
    let mut size = 0;
    for shift in (0..63).step_by(7) {
        let byte = read_byte(input)?;
        size |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(size);
        }
    }
    Err(reject_delta("size exceeds 63 bits"))
}

impl<R: Read> DeltaDecoder<R> {
    pub(crate) fn read_header(mut input: R, base_size: u64) -> Result<Self> {
        let declared_size = read_size(&mut input)?;
        if declared_size != base_size {
            return Err(reject_delta(format_args!("declared base size {declared_size}, actual {base_size}")));
        }
        Ok(Self { result_size: read_size(&mut input)?, input, base_size })
    }

    /// Passes each instruction to `execute_instruction`. Every copy lies within the base.
    pub(crate) fn visit_instructions(
        mut self,
        mut execute_instruction: impl FnMut(Instruction<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut literal = [0; MAX_INSERT_LENGTH];
        let mut remaining_size = self.result_size;
        while remaining_size > 0 {
            let (instruction, length) = match read_byte(&mut self.input)? {
                0 => return Err(reject_delta("reserved opcode 0")),
                length @ 1..0x80 => {
                    let literal = &mut literal[..usize::from(length)];
                    read_bytes(&mut self.input, literal)?;
                    (Instruction::Insert(literal), u64::from(length))
                }
                opcode => {
                    let mut operands = 0;
                    for index in (0..7).filter(|index| opcode & (1 << index) != 0) {
                        operands |= u64::from(read_byte(&mut self.input)?) << (8 * index);
                    }
                    let offset = operands & 0xffff_ffff;
                    let length = if operands >> 32 == 0 { 0x10000 } else { operands >> 32 };
                    if offset + length > self.base_size {
                        let base_size = self.base_size;
                        return Err(reject_delta(format_args!(
                            "copy of {length} bytes at {offset} exceeds base size {base_size}"
                        )));
                    }
                    (Instruction::Copy { offset, length: length as usize }, length)
                }
            };
            remaining_size = remaining_size
                .checked_sub(length)
                .ok_or_else(|| reject_delta("result exceeds its declared size"))?;
            execute_instruction(instruction)?;
        }
        if self.input.read(&mut [0])? == 0 {
            Ok(())
        } else {
            Err(reject_delta("result exceeds its declared size"))
        }
    }
}

/// Applies `delta` to `base` in memory. The caller bounds the result size of an untrusted delta.
pub fn apply_delta(base: &[u8], delta: &[u8]) -> Result<Vec<u8>> {
    let decoder = DeltaDecoder::read_header(delta, base.len() as u64)?;
    let mut result = Vec::with_capacity(decoder.result_size.min((base.len() + delta.len()) as u64) as usize);
    decoder.visit_instructions(|instruction| {
        result.extend_from_slice(match instruction {
            Instruction::Copy { offset, length } => &base[offset as usize..][..length],
            Instruction::Insert(data) => data,
        });
        Ok(())
    })?;
    Ok(result)
}

/// Returns the length of the common prefix of two slices.
pub(crate) fn measure_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.as_chunks::<32>().0.iter().zip(right.as_chunks::<32>().0);
    let start = 32 * blocks.take_while(|(left, right)| left == right).count();
    start + left[start..].iter().zip(&right[start..]).take_while(|(left, right)| left == right).count()
}

/// Returns the length of the common suffix of two slices.
pub(crate) fn measure_common_suffix(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.as_rchunks::<32>().1.iter().rev().zip(right.as_rchunks::<32>().1.iter().rev());
    let start = 32 * blocks.take_while(|(left, right)| left == right).count();
    let bytes = left[..left.len() - start].iter().rev().zip(right[..right.len() - start].iter().rev());
    start + bytes.take_while(|(left, right)| left == right).count()
}

/// Computes a delta that builds `target` from `base`, in linear time. `base` must be under 4 GiB.
pub fn create_delta(base: &[u8], target: &[u8]) -> Vec<u8> {
    let prefix_length = measure_common_prefix(base, target);
    let suffix_length = measure_common_suffix(&base[prefix_length..], &target[prefix_length..]);
    let mut encoder = DeltaEncoder::new(base.len(), target.len());
    encoder.copy_range(0, prefix_length);
    encode_block_matches(&mut encoder, base, &target[prefix_length..target.len() - suffix_length]);
    encoder.copy_range(base.len() - suffix_length, suffix_length);
    encoder.into_bytes()
}

fn encode_block_matches(encoder: &mut DeltaEncoder, base: &[u8], target: &[u8]) {
    if target.len() < 4 * BLOCK_LENGTH {
        return encoder.insert_bytes(target);
    }
    let blocks = base.as_chunks::<BLOCK_LENGTH>().0;
    let slot_count = (2 * blocks.len()).next_power_of_two().max(2);
    let get_slot = |block: &[u8; BLOCK_LENGTH]| {
        let value = u128::from_le_bytes(*block);
        let folded =
            (value as u64).wrapping_mul(0xff51_afd7_ed55_8ccd).rotate_left(29) ^ (value >> 64) as u64;
        (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - slot_count.ilog2())) as usize
    };
    let mut block_indexes = vec![u32::MAX; slot_count];
    for (index, block) in blocks.iter().enumerate().rev() {
        block_indexes[get_slot(block)] = index as u32;
    }
    let (mut literal_start, mut position) = (0, 0);
    while let Some(block) = target[position..].first_chunk() {
        let block_index = block_indexes[get_slot(block)] as usize;
        if blocks.get(block_index) != Some(block) {
            position += 1;
            continue;
        }
        let offset = block_index * BLOCK_LENGTH;
        let backward_length = measure_common_suffix(&base[..offset], &target[literal_start..position]);
        let forward_length = measure_common_prefix(&base[offset..], &target[position..]);
        encoder.insert_bytes(&target[literal_start..position - backward_length]);
        encoder.copy_range(offset - backward_length, backward_length + forward_length);
        position += forward_length;
        literal_start = position;
    }
    encoder.insert_bytes(&target[literal_start..]);
}
