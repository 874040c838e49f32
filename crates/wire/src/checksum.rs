//! The checksum used everywhere, CRC-32C, and how to get that of a whole from those of its parts.
//!
//! A CRC is the remainder of a polynomial. Appending `n` bytes multiplies it by x^(8n), and adds their own CRC, as in
//! zlib's `crc32_combine`. So a node reads a record for its sum once, and not again for each frame or disk item around it.
//!
//! Polynomials are reflected here, as in the CRC: the top bit stands for 1.

const POLYNOMIAL: u32 = 0x82f6_3b78;
const ONE: u32 = 1 << 31;

/// x to this power is 1. So a shift by `n` bytes is undone by one of `PERIOD - n`.
const PERIOD: usize = (1 << 31) - 1;

/// What a polynomial's lowest byte becomes when it is multiplied by x^8.
static OVERFLOWS: [u32; 256] = {
    let (mut table, mut step) = ([0; 256], 0);
    while step < 256 * 8 {
        let value = if step % 8 == 0 { step as u32 / 8 } else { table[step / 8] };
        table[step / 8] = value >> 1 ^ ((value & 1) * POLYNOMIAL);
        step += 1;
    }
    table
};

/// `POWERS[place][digit]` is x^(8n) for n = digit * 256^place.
static POWERS: [[u32; 256]; 4] = {
    let (mut table, mut base, mut place) = ([[ONE; 256]; 4], ONE >> 8, 0);
    while place < 4 {
        let mut digit = 1;
        while digit < 256 {
            table[place][digit] = multiply(table[place][digit - 1], base);
            digit += 1;
        }
        base = multiply(table[place][255], base);
        place += 1;
    }
    table
};

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Tells contents apart where 32 bits are too few. It is a CRC, so it is no defence against a forger.
pub fn checksum64(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

/// The checksum of two parts end to end. The second is under 4 GiB.
pub(crate) fn join(first_sum: u32, second_sum: u32, second_bytes: usize) -> u32 {
    let mut shifted = first_sum;
    for (digit, powers) in (second_bytes as u32).to_le_bytes().into_iter().zip(&POWERS) {
        if digit != 0 && shifted != 0 {
            shifted = multiply(shifted, powers[usize::from(digit)]);
        }
    }
    shifted ^ second_sum
}

/// The checksum of whatever had `sum`, followed by `bytes`.
pub(crate) fn extend(sum: u32, bytes: &[u8]) -> u32 {
    join(sum, checksum(bytes), bytes.len())
}

/// The checksum of the middle of a whole, which is not read. The whole is under 2 GiB.
pub(crate) fn without_ends(whole_sum: u32, before: &[u8], middle_bytes: usize, after: &[u8]) -> u32 {
    let shifted = whole_sum ^ checksum(after);
    let through_middle = if after.is_empty() { shifted } else { join(shifted, 0, PERIOD - after.len()) };
    join(checksum(before), through_middle, middle_bytes)
}

/// A carry-less product from ordinary ones: with only every fourth bit of each factor, carries stay between those bits.
const fn multiply(left: u32, right: u32) -> u32 {
    const EVERY_FOURTH: u64 = 0x1111_1111_1111_1111;
    let (mut product, mut step) = (0, 0);
    while step < 16 {
        let (one, other) = (step / 4, step % 4);
        let part = (left as u64 & EVERY_FOURTH << one) * (right as u64 & EVERY_FOURTH << other);
        product ^= part & EVERY_FOURTH << ((one + other) % 4);
        step += 1;
    }
    let (low_terms, mut high_terms, mut byte) = ((product >> 31) as u32, (product << 1) as u32, 0);
    while byte < 4 {
        high_terms = high_terms >> 8 ^ OVERFLOWS[high_terms as usize & 0xff];
        byte += 1;
    }
    low_terms ^ high_terms
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sums_of_two_parts_give_that_of_the_whole() {
        let bytes = Vec::from_iter((0..17_u32 << 20).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        for second_bytes in (0..600).chain([65_535, 65_536, 1_000_003, (16 << 20) + 70_001]) {
            for first_bytes in [0, 1, 77] {
                let whole = &bytes[1..][..first_bytes + second_bytes];
                let (first, second) = whole.split_at(first_bytes);
                assert_eq!(extend(checksum(first), second), checksum(whole));
            }
        }
    }
}
