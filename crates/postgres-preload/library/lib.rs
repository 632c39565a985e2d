//! The shared object that runs inside PostgreSQL 18.
//!
//! `LD_PRELOAD` puts [`hooks`] between PostgreSQL and libc, and `shared_preload_libraries` calls
//! [`_PG_init`]. Relation files become a sparse [`overlay`] on the page servers, a WAL sync returns
//! once a majority has saved the WAL, and [`redo`] skips pages that are not in shared buffers.
//!
//! PostgreSQL raises errors with `longjmp`. No Rust frame that is live across a call that can raise
//! one owns a value with a destructor, except in background workers, which exit on an error.

mod agent;
mod backup;
mod buffers;
mod cache;
mod cancellation;
mod catalog;
mod checkpoint_barrier;
mod configuration_check;
mod conflict;
mod connection;
mod descriptor;
mod direct_reads;
mod dry_run;
mod durable_files;
mod file_journal;
mod file_lengths;
#[path = "../src/file_name.rs"]
mod file_name;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/flush_queue.rs"]
mod flush_queue;
mod full_cluster;
mod full_page_writes;
mod heartbeat;
mod hooks;
mod horizons;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/hot_pages.rs"]
mod hot_pages;
#[path = "../src/image_scanner.rs"]
mod image_scanner;
mod isolation;
mod libc;
mod locks;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/log_patterns.rs"]
mod log_patterns;
mod memory_hooks;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/message.rs"]
mod message;
mod missing_database;
mod overlay;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/page_cache/mod.rs"]
mod page_cache;
mod page_images;
mod parent_death;
#[path = "../src/polling.rs"]
mod polling;
mod postgres;
mod prewarm;
mod primary_lease;
mod read_ahead;
mod read_consistency;
mod reader_xmin;
mod redo;
mod refusal;
mod replay_delay;
mod reply_polling;
mod report;
mod reserved_values;
mod restored_pages;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/retention.rs"]
mod retention;
#[path = "../src/scan_detector.rs"]
mod scan_detector;
mod server_logs;
mod server_state;
mod setting_check;
#[path = "../src/settings.rs"]
mod settings;
mod shared;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/shared_memory.rs"]
mod shared_memory;
mod skipped_runs;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/slot_state.rs"]
mod slot_state;
mod slots;
#[path = "../src/slru.rs"]
mod slru;
mod slru_history;
mod stalled_clients;
mod standby_names;
#[allow(dead_code, reason = "the agent uses the rest")]
#[path = "../src/stored_lengths.rs"]
mod stored_lengths;
mod subscriptions;
mod subtransactions;
mod sweeper;
mod takeover_repair;
mod transaction_parents;
mod unlogged;
mod vacuum_repair;
mod visibility_map;
mod wal_control;
mod wal_flush;
mod wal_history;
mod wal_receiver;
#[path = "../src/wal_record.rs"]
mod wal_record;
mod wal_sender;
mod wal_switch;
mod worker;

use postgres::ModuleMagic;

/// Tells PostgreSQL which build options the library expects.
#[unsafe(no_mangle)]
extern "C" fn Pg_magic_func() -> &'static ModuleMagic {
    static MAGIC: ModuleMagic = ModuleMagic {
        length: size_of::<ModuleMagic>() as i32,
        version: 1800,
        max_function_arguments: 100,
        max_index_keys: 32,
        name_bytes: 64,
        is_float8_by_value: 1,
        abi_name: *b"PostgreSQL\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0",
        module_name_and_version: [0; 2],
    };
    &MAGIC
}

/// Runs once, in the postmaster, before it creates shared memory.
#[unsafe(no_mangle)]
extern "C" fn _PG_init() {
    // SAFETY: the postmaster has one thread. Programs that PostgreSQL starts, as for COPY PROGRAM,
    // must not load a library that needs the server's symbols.
    unsafe { std::env::remove_var("LD_PRELOAD") };
    refusal::check_server();
    setting_check::check_settings();
    dry_run::install_exit_hook();
    refusal::install_statement_hook();
    connection::install_connection_hook();
    configuration_check::check_startup_files();
    std::sync::LazyLock::force(&durable_files::ORIGINAL_KILL);
    primary_lease::install_lease_hook();
    horizons::install_invalidation_hook();
    subscriptions::install_launcher_hook();
    read_consistency::define_setting();
    page_images::install_transaction_hooks();
    reserved_values::install_hooks();
    wal_switch::install_commit_hook();
    vacuum_repair::install_log_hook();
    memory_hooks::install_memory_hooks();
    cache::attach_cache();
    wal_flush::attach_queue();
    reply_polling::enable_polling();
    redo::install_redo_hook();
    restored_pages::install_startup_exit_hook();
    wal_sender::install_send_hook();
    worker::register_worker(c"surgepage heartbeat", c"surgepage_run_heartbeat");
    worker::register_worker(c"surgepage sweeper", c"surgepage_run_sweeper");
}
