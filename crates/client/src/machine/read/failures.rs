//! The errors that replicas' answers become.

use sennit_wire::{Damage, Origin, Stamp};

use crate::ReadError;
use crate::machine::OpContext;

pub fn trimmed(ctx: &OpContext, origin: Origin) -> ReadError {
    ReadError::Trimmed { region: ctx.view.region_name(origin) }
}

pub fn damaged(
    ctx: &OpContext,
    Damage { stream, first, last }: Damage,
    resume_at: Option<Stamp>,
) -> ReadError {
    ReadError::Damaged {
        region: ctx.view.region_name(stream.origin),
        lane: stream.lane,
        first,
        last,
        resume_at,
    }
}

pub fn forbidden(ctx: &OpContext) -> ReadError {
    if ctx.view.is_shut_out() { ReadError::ShutOut } else { ReadError::Forbidden }
}
