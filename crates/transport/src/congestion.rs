//! Chooses each connection's TCP congestion control.
//!
//! BBR suits a long path, where it fills the pipe in spite of some loss. But it paces every send with timers, which on a short
//! path costs CPU and stretches each burst. So on a system whose default is BBR, a socket begins with CUBIC, and goes back to
//! the default if its handshake shows a long path. Any other default is left alone, since an operator who chose DCTCP meant it.
//!
//! The choice comes before `connect` or `listen`, so that BBR never starts on a short path. A connection works with any
//! algorithm, so every refusal by the kernel is ignored.
//!
//! See journal/650.

use std::time::Duration;

use socket2::SockRef;
use tokio::net::TcpStream;

/// Zones of one region are nearer than this, and regions are seldom so near.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(10);

/// For a socket that has yet to connect or listen. A listener's connections inherit the choice.
pub fn assume_short_path(socket: SockRef) {
    system::replace_bbr(&socket);
}

/// For a connection that has just been made or accepted.
pub fn fit_to_path(tcp: &TcpStream) {
    fit_to(tcp, round_trip(tcp));
}

fn fit_to(tcp: &TcpStream, round_trip: Option<Duration>) {
    if round_trip.is_none_or(|it| it >= LONG_ROUND_TRIP) {
        system::restore_default(&tcp.into());
    }
}

/// The kernel's estimate, if it has one. On a new connection, that is what the handshake took.
pub(crate) fn round_trip(tcp: &TcpStream) -> Option<Duration> {
    system::round_trip(tcp)
}

#[cfg(target_os = "linux")]
mod system {
    use std::os::fd::AsRawFd;
    use std::sync::OnceLock;

    use super::{Duration, SockRef, TcpStream};

    /// The system's default, once a socket has been found to have a version of BBR.
    static REPLACED: OnceLock<Vec<u8>> = OnceLock::new();

    pub fn replace_bbr(socket: &SockRef) {
        let Some(default) = socket.tcp_congestion().ok().filter(|name| name.starts_with(b"bbr")) else {
            return;
        };
        REPLACED.get_or_init(|| default);
        // By default, a process without privileges may choose only Reno.
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno")).ok();
    }

    pub fn restore_default(socket: &SockRef) {
        if let Some(default) = REPLACED.get() {
            socket.set_tcp_congestion(default).ok();
        }
    }

    #[expect(unsafe_code, reason = "this option has no safe interface")]
    pub fn round_trip(tcp: &TcpStream) -> Option<Duration> {
        // SAFETY: it holds only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (value, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the socket is open, and the pointer and the size are those of `info`. A failure leaves it zeroed.
        unsafe { libc::getsockopt(tcp.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size) };
        (info.tcpi_rtt > 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::{Duration, SockRef, TcpStream};

    pub fn replace_bbr(_: &SockRef) {}

    pub fn restore_default(_: &SockRef) {}

    pub fn round_trip(_: &TcpStream) -> Option<Duration> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;
    use crate::Resolver;

    fn algorithm(socket: SockRef) -> String {
        String::from_utf8(socket.tcp_congestion().unwrap()).unwrap().trim_end_matches('\0').into()
    }

    #[tokio::test]
    async fn a_short_path_has_no_bbr_and_a_long_or_unknown_one_has_the_default() {
        let socket = TcpSocket::new_v4().unwrap();
        let default = algorithm((&socket).into());
        assume_short_path((&socket).into());
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(1).unwrap();
        let caller = Resolver::default().connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (callee, _) = listener.accept().await.unwrap();

        fit_to(&callee, Some(Duration::from_millis(2)));
        let short = algorithm((&callee).into());
        assert!(if default.starts_with("bbr") { !short.starts_with("bbr") } else { short == default });
        // A starved machine can make even loopback long.
        if round_trip(&caller).is_some_and(|it| it < LONG_ROUND_TRIP) {
            assert_eq!(algorithm((&caller).into()), short);
        }

        for (tcp, round_trip) in [(caller, Some(Duration::from_millis(150))), (callee, None)] {
            fit_to(&tcp, round_trip);
            assert_eq!(algorithm((&tcp).into()), default);
        }
    }
}
