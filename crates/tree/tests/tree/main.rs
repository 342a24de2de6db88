//! Integration tests of trees and bulk jobs.

mod budget;
mod bulk;
mod cost;
mod format;
mod layered;
mod model;
mod paths;
mod persistence;
mod read_ahead;
mod resume;
mod support;
