//! Slows the clocks of this process, so that a machine has more CPU time for each emulated second.
//!
//! The linker redirects each call of a function that reads or waits for the time to its `__wrap_`
//! version here (see `build.rs`). So the node's code is unchanged. See `journal/time-dilation.md`.
#![expect(unsafe_code, reason = "these functions replace those of the C library")]

use std::ffi::{c_int, c_long, c_uint};
use std::sync::OnceLock;

use libc::{clockid_t, epoll_event, mmsghdr, timespec};
use serde::{Deserialize, Serialize};

const NANOS_PER_S: i64 = 1_000_000_000;

static DILATION: OnceLock<Dilation> = OnceLock::new();

/// The relation between the machine's clocks and those of a run's processes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Dilation {
    /// The real seconds that one second of the run takes.
    pub(crate) factor: u8,
    /// The Unix time at which both wall clocks agree.
    pub(crate) origin_s: u32,
}

impl Dilation {
    /// Applies the dilation to this process. It must precede any use of a monotonic clock.
    pub(crate) fn activate(self) {
        DILATION.get_or_init(|| self);
    }

    /// Returns the dilation of this process.
    pub(crate) fn get() -> Self {
        DILATION.get().copied().unwrap_or(Self { factor: 1, origin_s: 0 })
    }

    /// Returns the time at which the real and the dilated `clock` agree, unless it counts CPU time.
    fn get_origin_ns(self, clock: clockid_t) -> Option<i64> {
        match clock {
            libc::CLOCK_REALTIME => Some(i64::from(self.origin_s) * NANOS_PER_S),
            libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME => Some(0),
            _ => None,
        }
    }

    fn to_dilated(self, clock: clockid_t, time: timespec) -> timespec {
        let Some(origin_ns) = self.get_origin_ns(clock) else { return time };
        to_timespec(origin_ns + (to_nanos(time) - origin_ns) / i64::from(self.factor))
    }

    /// Converts a time on a monotonic clock, or a duration.
    fn to_real(self, time: timespec) -> timespec {
        to_timespec(to_nanos(time).saturating_mul(self.factor.into()))
    }
}

fn to_nanos(time: timespec) -> i64 {
    time.tv_sec.saturating_mul(NANOS_PER_S).saturating_add(time.tv_nsec)
}

fn to_timespec(nanos: i64) -> timespec {
    timespec { tv_sec: nanos / NANOS_PER_S, tv_nsec: nanos % NANOS_PER_S }
}

// SAFETY: these are the signatures of the C library's functions.
unsafe extern "C" {
    safe fn __real_clock_gettime(clock: clockid_t, time: &mut timespec) -> c_int;
    safe fn __real_clock_nanosleep(
        clock: clockid_t,
        flags: c_int,
        time: &timespec,
        remainder: Option<&mut timespec>,
    ) -> c_int;
    fn __real_epoll_wait(fd: c_int, events: *mut epoll_event, len: c_int, ms: c_int) -> c_int;
    fn __real_recvmmsg(
        fd: c_int,
        messages: *mut mmsghdr,
        len: c_uint,
        flags: c_int,
        timeout: *mut timespec,
    ) -> c_int;
    fn __real_syscall(number: c_long, ...) -> c_long;
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_clock_gettime(clock: clockid_t, time: &mut timespec) -> c_int {
    let result = __real_clock_gettime(clock, time);
    if result == 0 {
        *time = Dilation::get().to_dilated(clock, *time);
    }
    result
}

/// `remainder` may be the same pointer as `time`.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    remainder: *mut timespec,
) -> c_int {
    // SAFETY: the caller passes a valid `time`, and a valid or null `remainder`.
    let (time, remainder) = unsafe { (Dilation::get().to_real(*time), remainder.as_mut()) };
    let mut real_remainder = to_timespec(0);
    let result = __real_clock_nanosleep(clock, flags, &time, Some(&mut real_remainder));
    if let Some(remainder) = remainder {
        *remainder = Dilation::get().to_dilated(libc::CLOCK_MONOTONIC, real_remainder);
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_epoll_wait(
    fd: c_int,
    events: *mut epoll_event,
    len: c_int,
    timeout_ms: c_int,
) -> c_int {
    let timeout_ms = timeout_ms.saturating_mul(Dilation::get().factor.into()).max(-1);
    // SAFETY: the pointer and its length are the caller's.
    unsafe { __real_epoll_wait(fd, events, len, timeout_ms) }
}

/// Converts the kernel's arrival times.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_recvmmsg(
    fd: c_int,
    messages: *mut mmsghdr,
    len: c_uint,
    flags: c_int,
    timeout: *mut timespec,
) -> c_int {
    // SAFETY: the arguments are the caller's. The kernel has filled `count` messages and their
    // control data, in which the payload of `SCM_TIMESTAMPNS` is a `timespec`.
    unsafe {
        let count = __real_recvmmsg(fd, messages, len, flags, timeout);
        for index in 0..usize::try_from(count).unwrap_or(0) {
            let header = &raw const (*messages.add(index)).msg_hdr;
            let mut next = libc::CMSG_FIRSTHDR(header);
            while !next.is_null() {
                let kind = ((*next).cmsg_level, (*next).cmsg_type);
                if kind == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) {
                    let time = libc::CMSG_DATA(next).cast::<timespec>();
                    let real = time.read_unaligned();
                    time.write_unaligned(Dilation::get().to_dilated(libc::CLOCK_REALTIME, real));
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        count
    }
}

/// Converts the timeout of a futex, on which the standard library's timed waits are built.
///
/// On 64-bit Linux, variadic integers are passed like fixed ones, and unused ones are ignored.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_syscall(
    number: c_long,
    first: usize,
    operation: usize,
    third: usize,
    mut timeout: *const timespec,
    fifth: usize,
    sixth: usize,
) -> c_long {
    let command = operation as c_int & !libc::FUTEX_PRIVATE_FLAG;
    let real_timeout;
    if number == libc::SYS_futex
        && matches!(command, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET)
        && !timeout.is_null()
    {
        // SAFETY: the fourth argument of these commands is null or a valid `timespec`.
        real_timeout = Dilation::get().to_real(unsafe { *timeout });
        timeout = &raw const real_timeout;
    }
    // SAFETY: the arguments are the caller's, but for a `timespec` that outlives the call.
    unsafe { __real_syscall(number, first, operation, third, timeout, fifth, sixth) }
}
