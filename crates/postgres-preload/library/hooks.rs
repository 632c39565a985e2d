//! The libc functions that the library replaces. This module only translates arguments and results.
//!
//! Every hook has the safety contract of the libc function of its name, which its C caller upholds.
//! A failure becomes `errno`, which PostgreSQL reports in its usual way.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{io, slice};

use crate::backup::check_copied_segment;
use crate::cancellation::crash_if_page_is_locked;
use crate::descriptor::{OpenFile, Segment, get_open_file, set_open_file};
use crate::direct_reads::refuse_direct_read;
use crate::file_lengths::{check_length, record_length, replace_removed_segment};
use crate::libc::{self, IoVector, SparseFile};
use crate::page_images::record_file_creation;
use crate::retention::PAGE_BYTES;
use crate::server_state::pause_for_test;
use crate::{
    file_journal, overlay, postgres, redo, slots, slru_history, unlogged, wal_flush, wal_history,
};

/// The C function is variadic, but 64-bit Linux passes `mode` as it would a fixed argument.
#[unsafe(no_mangle)]
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: u32) -> c_int {
    // SAFETY: the arguments are the caller's.
    let open_with_flags = |flags| unsafe { libc::open(path, flags, mode) };
    // SAFETY: the caller passes a C string.
    let path = unsafe { CStr::from_ptr(path) }.to_str().unwrap_or_default();
    if !slru_history::wait_for_segment(path)
        || (flags & libc::O_ACCMODE == 0 && refuse_direct_read(path))
    {
        return -1;
    }
    let open_file = || file_journal::open_and_record(path, flags, open_with_flags);
    let mut descriptor = open_file();
    if descriptor < 0
        && (wal_history::fetch_missing_segment(path, flags)
            || unlogged::remove_stale_forks(path)
            || (flags & libc::O_CREAT == 0 && replace_removed_segment(path)))
    {
        descriptor = open_file();
    }
    if descriptor >= 0 {
        let mut file = OpenFile::from_path(descriptor, path);
        if let Some(OpenFile::Relation(segment)) = file
            && flags & libc::O_ACCMODE == 0
            && let Err(error) = check_copied_segment(&segment)
        {
            // SAFETY: the descriptor has just been opened, and nothing else has it.
            unsafe { libc::close(descriptor) };
            return convert_result(Err(error)) as c_int;
        }
        if let Some(OpenFile::Relation(segment) | OpenFile::InitFork(segment)) = file
            && flags & libc::O_CREAT != 0
        {
            unlogged::record_creation(&segment);
            if !postgres::RecoveryInProgress() {
                record_file_creation(path);
            }
        }
        if let Some(OpenFile::Relation(segment)) = file
            && flags & libc::O_CREAT != 0
        {
            overlay::exclude_removed_pages();
            if postgres::RecoveryInProgress() && unlogged::is_unlogged(path) {
                file = Some(OpenFile::InitForkCopy(segment));
            }
        }
        if matches!(file, Some(OpenFile::Wal { .. })) && flags & libc::O_ACCMODE == 0 {
            slots::record_decoding_start();
        }
        set_open_file(descriptor, file);
    }
    descriptor
}

#[unsafe(no_mangle)]
unsafe extern "C" fn opendir(path: *const c_char) -> *mut c_void {
    // SAFETY: the caller passes a C string.
    unsafe {
        let directory = CStr::from_ptr(path).to_str().unwrap_or_default();
        if !slru_history::wait_for_directory(directory) {
            return std::ptr::null_mut();
        }
        file_journal::record_checkpoint_end(directory);
        slots::track_restartpoint(directory);
        crate::checkpoint_barrier::wait_for_earlier_records(directory);
        crate::standby_names::reload_at_end_of_recovery(directory);
        crate::full_page_writes::continue_previous_state();
        redo::handle_end_of_redo(directory);
        libc::opendir(path)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close(descriptor: c_int) -> c_int {
    let mut result = Ok(());
    if let Some(file) = get_open_file(descriptor) {
        set_open_file(descriptor, None);
        if let OpenFile::InitForkCopy(segment) = file {
            result = overlay::mark_pages_unlogged(&segment);
        }
    }
    // SAFETY: the argument is the caller's.
    unsafe { libc::close(descriptor) }.min(convert_result(result.map(|()| 0)) as c_int)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(descriptor: c_int, base: *mut u8, length: usize, offset: i64) -> isize {
    // SAFETY: the caller's buffer is writable.
    unsafe {
        match get_segment(descriptor) {
            Some(segment) => read_vectors(&segment, &[IoVector { base, length }], offset),
            None => libc::pread(descriptor, base, length, offset),
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn preadv(
    descriptor: c_int,
    vectors: *const IoVector,
    count: c_int,
    offset: i64,
) -> isize {
    // SAFETY: the caller passes `count` vectors of writable buffers.
    unsafe {
        match get_segment(descriptor) {
            Some(segment) => {
                read_vectors(&segment, slice::from_raw_parts(vectors, count as usize), offset)
            }
            None => libc::preadv(descriptor, vectors, count, offset),
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(descriptor: c_int, base: *mut u8, length: usize, offset: i64) -> isize {
    let file = get_open_file(descriptor);
    if let Some(OpenFile::Relation(segment)) = file {
        // SAFETY: the caller's buffer is readable.
        return unsafe { write_vectors(&segment, &[IoVector { base, length }], offset) };
    }
    if let Some(OpenFile::Wal { high_bits, index }) = file {
        let segment_start = wal_history::get_segment_start(high_bits, index);
        // SAFETY: the caller's buffer is readable, and only the kernel reads the bytes that change.
        let wal = unsafe { slice::from_raw_parts(base, length) };
        let result =
            wal_flush::write_wal(SparseFile(descriptor), segment_start, offset as u64, wal);
        return convert_result(result.map(|()| length));
    }
    let extends_init_fork = matches!(file, Some(OpenFile::InitFork(_)))
        && SparseFile(descriptor).get_length().is_ok_and(|length| is_extension(offset, length));
    if extends_init_fork && offset >= 2 * PAGE_BYTES as i64 {
        pause_for_test();
    }
    // SAFETY: the arguments are the caller's.
    let written_bytes = unsafe { libc::pwrite(descriptor, base, length, offset) };
    if let Some(OpenFile::InitFork(segment)) = file
        && extends_init_fork
        && written_bytes == PAGE_BYTES as isize
    {
        // SAFETY: the caller's buffer holds the page that was written.
        overlay::log_late_extension(&segment, offset as u64 / PAGE_BYTES as u64, unsafe {
            &*base.cast()
        });
    }
    written_bytes
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwritev(
    descriptor: c_int,
    vectors: *const IoVector,
    count: c_int,
    offset: i64,
) -> isize {
    // SAFETY: the caller passes `count` vectors of readable buffers.
    unsafe {
        match get_segment(descriptor) {
            Some(segment) => {
                write_vectors(&segment, slice::from_raw_parts(vectors, count as usize), offset)
            }
            None => libc::pwritev(descriptor, vectors, count, offset),
        }
    }
}

/// PostgreSQL reads the length of a relation's file with this call.
#[unsafe(no_mangle)]
unsafe extern "C" fn lseek(descriptor: c_int, offset: i64, origin: c_int) -> i64 {
    // SAFETY: the arguments are the caller's.
    let position = unsafe { libc::lseek(descriptor, offset, origin) };
    if (offset, origin) == (0, libc::SEEK_END)
        && position >= 0
        && let Some(segment) = get_segment(descriptor)
        && let Err(error) = check_length(&segment, position as u64)
    {
        return convert_result(Err(error)) as i64;
    }
    position
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate(descriptor: c_int, length: i64) -> c_int {
    if let Some(segment) = get_segment(descriptor) {
        overlay::exclude_removed_pages();
        if let Err(error) = overlay::extend_file(&segment, length as u64) {
            return convert_result(Err(error)) as c_int;
        }
    }
    let path = get_segment(descriptor).and_then(|segment| segment.format_main_fork_path());
    // SAFETY: the arguments are the caller's.
    let truncate_file = || unsafe { libc::ftruncate(descriptor, length) };
    let result = file_journal::truncate_and_record(&path.unwrap_or_default(), truncate_file);
    if let Some(segment) = get_segment(descriptor).filter(|_| result == 0) {
        record_length(&segment, length as u64);
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn truncate(path: *const c_char, length: i64) -> c_int {
    // SAFETY: the caller passes a C string.
    unsafe {
        let file_path = CStr::from_ptr(path).to_str().unwrap_or_default();
        file_journal::truncate_and_record(file_path, || libc::truncate(path, length))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fallocate(descriptor: c_int, offset: i64, length: i64) -> c_int {
    match get_segment(descriptor)
        .map(|segment| overlay::extend_file(&segment, (offset + length) as u64))
    {
        Some(Ok(())) => 0,
        Some(Err(error)) => error.raw_os_error().unwrap_or(libc::EIO),
        // SAFETY: the arguments are the caller's.
        None => unsafe { libc::posix_fallocate(descriptor, offset, length) },
    }
}

/// Reading a hole ahead would only fill the kernel's page cache with zeros.
#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fadvise(
    descriptor: c_int,
    offset: i64,
    length: i64,
    advice: c_int,
) -> c_int {
    match get_segment(descriptor) {
        Some(_) => 0,
        // SAFETY: the arguments are the caller's.
        None => unsafe { libc::posix_fadvise(descriptor, offset, length, advice) },
    }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    match get_open_file(descriptor) {
        Some(OpenFile::Wal { .. }) => convert_result(wal_flush::flush_wal().map(|()| 0)) as c_int,
        _ => fsync(descriptor),
    }
}

/// No file of the data directory is used after a crash, so none needs to reach the disk.
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    match get_open_file(descriptor) {
        // SAFETY: the call takes no pointer.
        Some(OpenFile::External) => unsafe { libc::fsync(descriptor) },
        _ => 0,
    }
}

#[unsafe(no_mangle)]
extern "C" fn sync_file_range(
    _descriptor: c_int,
    _offset: i64,
    _length: i64,
    _flags: u32,
) -> c_int {
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    // SAFETY: the caller passes a C string.
    unsafe {
        if CStr::from_ptr(path) == c"promote" {
            redo::keep_timeline();
            slots::load_primary_slots();
        }
        if slots::is_needed_after_promotion(CStr::from_ptr(path).to_bytes()) {
            return 0;
        }
        let file_path = CStr::from_ptr(path).to_str().unwrap_or_default();
        if !slru_history::wait_for_segment(file_path) {
            return -1;
        }
        file_journal::record_removal(file_path);
        libc::unlink(path)
    }
}

/// Builds with `_FILE_OFFSET_BITS=64` import the same functions under other names.
macro_rules! define_aliases {
    ($($alias:ident = $name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $alias($($argument: $type),*) -> $output {
            // SAFETY: both functions have the same contract.
            unsafe { $name($($argument),*) }
        }
    )*};
}

define_aliases! {
    open64 = open(path: *const c_char, flags: c_int, mode: u32) -> c_int;
    pread64 = pread(file: c_int, base: *mut u8, length: usize, offset: i64) -> isize;
    pwrite64 = pwrite(file: c_int, base: *mut u8, length: usize, offset: i64) -> isize;
    preadv64 = preadv(file: c_int, vectors: *const IoVector, count: c_int, offset: i64) -> isize;
    pwritev64 = pwritev(file: c_int, vectors: *const IoVector, count: c_int, offset: i64) -> isize;
    lseek64 = lseek(file: c_int, offset: i64, origin: c_int) -> i64;
    ftruncate64 = ftruncate(file: c_int, length: i64) -> c_int;
    truncate64 = truncate(path: *const c_char, length: i64) -> c_int;
    posix_fallocate64 = posix_fallocate(file: c_int, offset: i64, length: i64) -> c_int;
    posix_fadvise64 = posix_fadvise(file: c_int, offset: i64, length: i64, advice: c_int) -> c_int;
}

fn get_segment(descriptor: c_int) -> Option<Segment> {
    match get_open_file(descriptor)? {
        OpenFile::Relation(segment) => Some(segment),
        _ => None,
    }
}

/// # Safety
/// The buffers of `vectors` must be writable, disjoint and otherwise unused during the call.
unsafe fn read_vectors(segment: &Segment, vectors: &[IoVector], offset: i64) -> isize {
    let pages = vectors.iter().flat_map(|vector| {
        // SAFETY: guaranteed by the caller.
        unsafe { slice::from_raw_parts_mut(vector.base, vector.length) }.as_chunks_mut().0
    });
    let result = get_first_index(vectors, offset)
        .and_then(|first_index| overlay::read_pages(segment, first_index, pages.collect()));
    convert_result(
        result.inspect_err(crash_if_page_is_locked).map(|page_count| page_count * PAGE_BYTES),
    )
}

/// # Safety
/// The buffers of `vectors` must be readable. Only hint bits may change during the call.
unsafe fn write_vectors(segment: &Segment, vectors: &[IoVector], offset: i64) -> isize {
    let pages = vectors.iter().flat_map(|vector| {
        // SAFETY: guaranteed by the caller.
        unsafe { slice::from_raw_parts(vector.base, vector.length) }.as_chunks().0
    });
    let total_bytes = vectors.iter().map(|vector| vector.length).sum();
    let result = get_first_index(vectors, offset).and_then(|first_index| {
        let (length, end) = (segment.file.get_length()?, (offset as usize + total_bytes) as u64);
        if is_extension(offset, length) {
            return overlay::append_pages(segment, first_index, pages);
        }
        // Redo can extend a relation into a later segment that a snapshot already has.
        if end > length {
            overlay::extend_file(segment, end)?;
        }
        (first_index..)
            .zip(pages)
            .try_for_each(|(index, page)| overlay::write_page(segment, index, page))
    });
    convert_result(result.inspect_err(crash_if_page_is_locked).map(|()| total_bytes))
}

/// Returns whether a page at `offset` extends a file of `length`. PostgreSQL ignores a partial page
/// at the end, which a short write on a stock server can leave.
fn is_extension(offset: i64, length: u64) -> bool {
    offset as u64 + PAGE_BYTES as u64 > length
}

fn get_first_index(vectors: &[IoVector], offset: i64) -> io::Result<u64> {
    let mut sizes = vectors.iter().map(|vector| vector.length).chain([offset as usize]);
    if sizes.all(|size| size.is_multiple_of(PAGE_BYTES)) {
        Ok(offset as u64 / PAGE_BYTES as u64)
    } else {
        Err(io::ErrorKind::InvalidInput.into())
    }
}

fn convert_result(result: io::Result<usize>) -> isize {
    result.map(usize::cast_signed).unwrap_or_else(|error| {
        // SAFETY: the pointer is this thread's `errno`.
        unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
        -1
    })
}
