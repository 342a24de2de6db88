//! Configures SQLite when the program is loaded.
//!
//! `sqlite3_config` must not run while another thread uses SQLite, and a program that embeds this
//! crate can do so at any time. Only before `main` is there no such thread.

use rusqlite::ffi;

/// The loader calls each function in this section. On other systems SQLite keeps its defaults.
#[used]
#[cfg_attr(target_os = "linux", unsafe(link_section = ".init_array"))]
#[cfg_attr(target_vendor = "apple", unsafe(link_section = "__DATA,__mod_init_func"))]
static CONSTRUCTOR: extern "C" fn() = configure_sqlite;

extern "C" fn configure_sqlite() {
    // SAFETY: No other thread can be using this copy of SQLite yet.
    unsafe { crate::metered::install_counting_allocator() };
    // Memory statistics take a global lock on every allocation, which serializes parallel migrations.
    // SAFETY: The option takes one `int`, and no other thread can be using this copy of SQLite yet.
    unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0) };
}
