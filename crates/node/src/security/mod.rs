//! Who a caller is, and what it may do. `docs/SECURITY.md` has the whole picture.

pub mod authorization;
pub mod tls;
pub mod tokens;

use ring::rand::{SecureRandom, SystemRandom};

pub fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    SystemRandom::new().fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}
