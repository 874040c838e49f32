//! Who a caller is, and what it may do. `docs/SECURITY.md` has the whole picture.

pub mod authorization;
pub mod quotas;
pub mod tls;
pub mod tokens;
pub mod watched;
