//! Apparatus: switches and a trace for a catch-up.
pub(crate) fn get(name: &str) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}
macro_rules! sx {
    ($name:literal) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| $crate::flow::sx::get($name));
        *VALUE
    }};
}
pub(crate) use sx;
