//! Both ends of circuits, with honest and with forged input.

mod downloads;
mod testbed;
mod uploads;
