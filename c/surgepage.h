/* The C client of surgepage. Build with `pkg-config --cflags --libs surgepage`.
 *
 * Calls block. Threads may share a client or a writer, but no other object. A child of fork must
 * open its own client, and must not use or close those of its parent. Calls also work in
 * atexit handlers and destructors. They are no cancellation points, and not async-signal-safe.
 *
 * A function that returns surgepage_status sets its output only on SURGEPAGE_OK. An output that is
 * marked optional may be NULL, and so may an array of 0 items and the argument of a function that
 * frees or closes. Any other NULL pointer is SURGEPAGE_INVALID_REQUEST.
 */

#ifndef SURGEPAGE_H
#define SURGEPAGE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define SURGEPAGE_PAGE_SIZE 8192

/* As the position of a read, a lease or a subscription: the end of the saved log. */
#define SURGEPAGE_LATEST UINT64_MAX

/* As a timeout_ms. */
#define SURGEPAGE_NO_TIMEOUT UINT32_MAX

typedef struct surgepage_client surgepage_client;
typedef struct surgepage_batch surgepage_batch;
typedef struct surgepage_writer surgepage_writer;
typedef struct surgepage_pending_append surgepage_pending_append;
typedef struct surgepage_transaction surgepage_transaction;
typedef struct surgepage_batch_subscription surgepage_batch_subscription;
typedef struct surgepage_change_subscription surgepage_change_subscription;

/* The halves of a 128-bit number. */
typedef struct surgepage_file_id {
    uint64_t low, high;
} surgepage_file_id;

typedef struct surgepage_page_id {
    surgepage_file_id file;
    uint32_t block;
} surgepage_page_id;

static inline surgepage_page_id surgepage_make_page_id(uint64_t file, uint32_t block) {
    surgepage_page_id page_id = {{file, 0}, block};
    return page_id;
}

/* Errors, which are returned after the client's own retries. */

typedef int surgepage_status;
enum {
    SURGEPAGE_OK = 0,
    SURGEPAGE_UNAVAILABLE = 1,       /* No node could answer within the timeout. Retryable. */
    SURGEPAGE_NOT_YET_RECEIVED = 2,  /* The page servers have the log up to `position`. Retryable. */
    SURGEPAGE_TOO_OLD = 3,           /* The oldest readable position is `position`. */
    SURGEPAGE_LEASE_ENDED = 4,
    SURGEPAGE_POSITION_MISMATCH = 5, /* Not saved: the log ends at `position`. */
    SURGEPAGE_CONFLICT = 6,          /* Not saved: read `pages` again at `position` or later. */
    SURGEPAGE_FENCED = 7,            /* Not saved: open a new writer. */
    SURGEPAGE_EPOCH_ENDED = 8,       /* See surgepage_accept_epoch. */
    SURGEPAGE_ABORTED = 9,           /* Not saved, because an earlier batch was refused. */
    SURGEPAGE_OUTCOME_UNKNOWN = 10,  /* A reply was lost, and the session has ended. */
    SURGEPAGE_CORRUPT = 11,
    SURGEPAGE_INVALID_REQUEST = 12,
    SURGEPAGE_PERMISSION_DENIED = 13,
    SURGEPAGE_CONFIG_ERROR = 14,
    SURGEPAGE_TIMEOUT = 15           /* timeout_ms has passed. Call again. */
};

typedef struct surgepage_error {
    surgepage_status status;
    const char *message;
    uint64_t position;
    const surgepage_page_id *pages;
    size_t page_count;
} surgepage_error;

/* Describes the last failure on this thread. Its pointers are valid until the next one. */
surgepage_error surgepage_get_last_error(void);

/* Clients and reads */

/* Zeros select the defaults. */
typedef struct surgepage_options {
    const char *credential; /* The name of a TLS credential. */
    uint32_t timeout_ms;    /* How long a call retries: 10 s by default. */
    size_t cache_size;      /* The bytes of a page cache that is exact at every position. */
} surgepage_options;

/* Loads a cluster.toml. `options` may be NULL. */
surgepage_status surgepage_open_client(const char *cluster_path, const surgepage_options *options,
                                       surgepage_client **client);
void surgepage_close_client(surgepage_client *client);

typedef struct surgepage_page_info {
    bool is_present;      /* If not, the page is unwritten or truncated, and is filled with zeros. */
    uint64_t last_change; /* The page is the same from here to the position of the read. */
} surgepage_page_info;

/* Reads exactly as of `position`. `pages` takes SURGEPAGE_PAGE_SIZE bytes for each page, and the
 * optional `infos` one item. */
surgepage_status surgepage_get_page(surgepage_client *client, surgepage_page_id page_id,
                                    uint64_t position, void *page, surgepage_page_info *info);
surgepage_status surgepage_get_pages(surgepage_client *client, const surgepage_page_id *page_ids,
                                     size_t page_count, uint64_t position, void *pages,
                                     surgepage_page_info *infos);

/* 1 + the highest written block of `file`, or 0. */
surgepage_status surgepage_get_file_size(surgepage_client *client, surgepage_file_id file,
                                         uint64_t position, uint64_t *block_count);

/* A position at or past every append that was acknowledged before the call. */
surgepage_status surgepage_get_saved_position(surgepage_client *client, uint64_t *position);

/* Empties the cache and continues after SURGEPAGE_EPOCH_ENDED. Discard every page and position that
 * you have kept, and open new writers, leases and subscriptions. */
surgepage_status surgepage_accept_epoch(surgepage_client *client);

typedef struct surgepage_cache_statistics {
    uint64_t hit_count, miss_count, used_bytes, feed_bytes, feed_position;
} surgepage_cache_statistics;

surgepage_status surgepage_get_cache_statistics(surgepage_client *client,
                                                surgepage_cache_statistics *statistics);

/* A lease keeps `position` and every later one readable. */
surgepage_status surgepage_acquire_lease(surgepage_client *client, uint64_t position,
                                         uint64_t duration_ms, uint64_t *lease);
surgepage_status surgepage_renew_lease(surgepage_client *client, uint64_t lease, uint64_t position,
                                       uint64_t duration_ms);
surgepage_status surgepage_release_lease(surgepage_client *client, uint64_t lease);

/* Batches. Each function adds one native record, as record-format.md specifies. A batch that has one
 * is SURGEPAGE_INVALID_REQUEST in a cluster of another format. */

surgepage_batch *surgepage_create_batch(void);
void surgepage_clear_batch(surgepage_batch *batch);
void surgepage_free_batch(surgepage_batch *batch);

surgepage_status surgepage_batch_write(surgepage_batch *batch, surgepage_page_id page_id,
                                       size_t offset, const void *data, size_t size);
surgepage_status surgepage_batch_write_image(surgepage_batch *batch, surgepage_page_id page_id,
                                             const void *page);
surgepage_status surgepage_batch_insert(surgepage_batch *batch, surgepage_page_id page_id,
                                        uint64_t key, const void *value, size_t size, bool split);
surgepage_status surgepage_batch_delete(surgepage_batch *batch, surgepage_page_id page_id,
                                        uint64_t key);
surgepage_status surgepage_batch_truncate(surgepage_batch *batch, surgepage_file_id file,
                                          uint32_t block_count);

/* Adds whole records that are already encoded, as in a custom format. */
surgepage_status surgepage_batch_add_records(surgepage_batch *batch, const void *records,
                                             size_t size);

/* Writers. One saves batches atomically, exactly once and in the order of submission. */

/* No page that the batch writes or that read_pages names has changed after unchanged_since.
 * unchecked_pages exempts written pages whose operations commute. */
typedef struct surgepage_condition {
    uint64_t unchanged_since;
    const surgepage_page_id *read_pages;
    size_t read_page_count;
    const surgepage_page_id *unchecked_pages;
    size_t unchecked_page_count;
} surgepage_condition;

/* Pages at `end` include the whole batch. */
typedef struct surgepage_appended {
    uint64_t start, end;
} surgepage_appended;

/* An exclusive writer fences every other. */
surgepage_status surgepage_open_writer(surgepage_client *client, bool is_exclusive,
                                       surgepage_writer **writer);

/* Saves a copy of `batch`, waiting through pushback and outages without a time limit. `condition`
 * may be NULL, and `appended` is optional. */
surgepage_status surgepage_append(surgepage_writer *writer, const surgepage_batch *batch,
                                  const surgepage_condition *condition,
                                  surgepage_appended *appended);

/* Like surgepage_append, but returns once the batch is among the 64 that may be in flight. Unless
 * `expected_start` is NULL, the batch is saved only if the log ends there. */
surgepage_status surgepage_submit(surgepage_writer *writer, const surgepage_batch *batch,
                                  const surgepage_condition *condition,
                                  const uint64_t *expected_start,
                                  surgepage_pending_append **pending);

/* Returns the batch's outcome, or SURGEPAGE_TIMEOUT while it is in flight. `appended` is optional. */
surgepage_status surgepage_wait_for_append(surgepage_pending_append *pending, uint32_t timeout_ms,
                                           surgepage_appended *appended);

/* It does not withdraw the batch. */
void surgepage_free_pending_append(surgepage_pending_append *pending);

/* Waits for the submitted batches, ends the session, and frees `writer` in any case. It fails if a
 * batch is not saved and no call has returned its error. */
surgepage_status surgepage_close_writer(surgepage_writer *writer);

/* Transactions, which are strictly serializable */

typedef struct surgepage_committed {
    uint64_t position; /* Here the pages are as the transaction has left them. */
    uint32_t conflict_count;
} surgepage_committed;

typedef surgepage_status (*surgepage_transaction_function)(surgepage_transaction *transaction,
                                                           void *context);

/* Calls `function`, commits its batch, and repeats both after a conflict. `function` must have no
 * other effect, and must return normally. Any result but SURGEPAGE_OK saves nothing and is returned;
 * use negative values for your own errors. `committed` is optional. */
surgepage_status surgepage_run_transaction(surgepage_client *client,
                                           surgepage_transaction_function function, void *context,
                                           surgepage_committed *committed);

/* Reads the snapshot, with the transaction's own native records applied. An absent page is filled
 * with zeros. `is_present` is optional, and takes one item for each page. */
surgepage_status surgepage_transaction_get_page(surgepage_transaction *transaction,
                                                surgepage_page_id page_id, void *page,
                                                bool *is_present);
surgepage_status surgepage_transaction_get_pages(surgepage_transaction *transaction,
                                                 const surgepage_page_id *page_ids,
                                                 size_t page_count, void *pages, bool *is_present);

/* The batch to commit. Only add to it: the transaction owns it. */
surgepage_batch *surgepage_transaction_get_batch(surgepage_transaction *transaction);

/* The position of the snapshot. */
uint64_t surgepage_transaction_get_position(const surgepage_transaction *transaction);

/* Exempts the writes to a page whose operations commute from the check, unless it is also read. */
surgepage_status surgepage_transaction_add_unchecked_page(surgepage_transaction *transaction,
                                                          surgepage_page_id page_id);

/* Subscriptions, without a gap or a repetition. The pointers of an item are valid until the next
 * call with its subscription. */

typedef struct surgepage_saved_batch {
    uint64_t start, end;
    const void *records;
    size_t size;
} surgepage_saved_batch;

/* Follows the saved batches that end after `start`. */
surgepage_status surgepage_subscribe(surgepage_client *client, uint64_t start,
                                     surgepage_batch_subscription **subscription);
surgepage_status surgepage_read_batch(surgepage_batch_subscription *subscription,
                                      uint32_t timeout_ms, surgepage_saved_batch *batch);
void surgepage_close_batch_subscription(surgepage_batch_subscription *subscription);

typedef struct surgepage_page_change {
    surgepage_page_id page_id;
    uint64_t position;
} surgepage_page_change;

/* It removes every page from block_count on, in a range of files that includes its ends. */
typedef struct surgepage_truncation {
    surgepage_file_id first_file, last_file;
    uint32_t block_count;
    uint64_t position;
} surgepage_truncation;

/* Every change after `start`, up to and including `end`. */
typedef struct surgepage_page_changes {
    uint64_t start, end;
    const surgepage_page_change *pages;
    size_t page_count;
    const surgepage_truncation *truncations;
    size_t truncation_count;
} surgepage_page_changes;

/* Follows the ids and positions of the pages that change after `start`. */
surgepage_status surgepage_subscribe_page_changes(surgepage_client *client, uint64_t start,
                                                  surgepage_change_subscription **subscription);
surgepage_status surgepage_read_page_changes(surgepage_change_subscription *subscription,
                                             uint32_t timeout_ms, surgepage_page_changes *changes);
void surgepage_close_change_subscription(surgepage_change_subscription *subscription);

#ifdef __cplusplus
}
#endif

#endif
