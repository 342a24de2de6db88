//! Passes SQLite's allocations to its own allocator, and charges them to the thread's budget.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::OnceLock;

use rusqlite::ffi;

use super::budget::charge_allocation;

struct Methods {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
}

static DEFAULT_METHODS: OnceLock<Methods> = OnceLock::new();

/// # Safety
///
/// No thread may have used this copy of SQLite yet.
pub(crate) unsafe fn install_counting_allocator() {
    let mut methods = MaybeUninit::<ffi::sqlite3_mem_methods>::uninit();
    // SAFETY: Both options take a pointer to that struct. The first fills it, and the second copies it.
    unsafe {
        if ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, methods.as_mut_ptr()) != ffi::SQLITE_OK
        {
            return;
        }
        let mut methods = methods.assume_init();
        let Some((allocate, reallocate)) = methods.xMalloc.zip(methods.xRealloc) else { return };
        DEFAULT_METHODS.get_or_init(|| Methods { allocate, reallocate });
        methods.xMalloc = Some(allocate_memory);
        methods.xRealloc = Some(reallocate_memory);
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);
    }
}

unsafe extern "C" fn allocate_memory(size: c_int) -> *mut c_void {
    match DEFAULT_METHODS.get().filter(|_| charge_allocation(size as usize)) {
        // SAFETY: SQLite calls this function as it would call its own.
        Some(methods) => unsafe { (methods.allocate)(size) },
        None => std::ptr::null_mut(),
    }
}

unsafe extern "C" fn reallocate_memory(pointer: *mut c_void, size: c_int) -> *mut c_void {
    match DEFAULT_METHODS.get().filter(|_| charge_allocation(size as usize)) {
        // SAFETY: SQLite calls this function as it would call its own.
        Some(methods) => unsafe { (methods.reallocate)(pointer, size) },
        None => std::ptr::null_mut(),
    }
}
