//! Tests of the front end through its public interface.

mod grammar;
mod limits;
mod round_trip;
mod support;
