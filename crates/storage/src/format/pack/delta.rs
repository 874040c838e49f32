//! A filter that makes admissions compress. A quiet region has dozens of them for each entry.
//!
//! An encoded admission is a fixed number of varints, each of which is constant or rises slowly. So they are
//! read as a table with `stride` columns, and stored column by column, each as its step from the one above.

use sennit_wire::{Malformed, put_varint, take_varint};

/// Returns nothing unless [`undo`] would give back these very bytes.
pub fn apply(bytes: &[u8], stride: usize) -> Option<Vec<u8>> {
    let (numbers, mut filtered) = (numbers(bytes).ok()?, Vec::new());
    for at in by_column(numbers.len(), stride) {
        let above = at.checked_sub(stride).map_or(0, |above| numbers[above]);
        put_varint(&mut filtered, zigzag(numbers[at].wrapping_sub(above)));
    }
    (undo(&filtered, stride).ok()? == bytes).then_some(filtered)
}

pub fn undo(filtered: &[u8], stride: usize) -> Result<Vec<u8>, Malformed> {
    let steps = numbers(filtered)?;
    let mut numbers = vec![0u64; steps.len()];
    for (at, step) in by_column(steps.len(), stride).zip(steps) {
        let above = at.checked_sub(stride).map_or(0, |above| numbers[above]);
        numbers[at] = above.wrapping_add(unzigzag(step));
    }
    let mut bytes = Vec::new();
    numbers.into_iter().for_each(|number| put_varint(&mut bytes, number));
    Ok(bytes)
}

pub fn numbers(mut bytes: &[u8]) -> Result<Vec<u64>, Malformed> {
    let mut numbers = Vec::new();
    while !bytes.is_empty() {
        numbers.push(take_varint(&mut bytes)?);
    }
    Ok(numbers)
}

fn by_column(count: usize, stride: usize) -> impl Iterator<Item = usize> {
    (0..stride.min(count)).flat_map(move |column| (column..count).step_by(stride))
}

/// Makes a small step in either direction a small number.
pub fn zigzag(step: u64) -> u64 {
    step << 1 ^ ((step as i64) >> 63) as u64
}

pub fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}
