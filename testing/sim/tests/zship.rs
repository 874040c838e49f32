#[path = "sim/pacing.rs"] mod pacing;
#[path = "sim/limits.rs"] mod limits;
#[path = "sim/slow_heals.rs"] mod slow_heals;
#[path = "sim/timing.rs"] mod timing;
