//! Redirects the C library's time functions to `src/dilation.rs`.

fn main() {
    for function in "clock_gettime clock_nanosleep epoll_wait recvmmsg syscall".split(' ') {
        println!("cargo::rustc-link-arg-bins=-Wl,--wrap={function}");
    }
}
