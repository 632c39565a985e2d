/* Calls every function of surgepage.h, as C or C++: in main, in a cancelled thread, in the
 * destructor of a thread-local and at the exit. Usage: CLUSTER_FILE */

#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <surgepage.h>
#include <sys/time.h>
#include <unistd.h>

#define EXPECT(expected, call)                                                                    \
    do {                                                                                          \
        surgepage_status status = (call);                                                         \
        if (status != (expected)) {                                                               \
            fprintf(stderr, "line %d: status %d: %s\n", __LINE__, status,                         \
                    surgepage_get_last_error().message);                                          \
            _exit(1);                                                                             \
        }                                                                                         \
    } while (0)
#define CHECK(call) EXPECT(SURGEPAGE_OK, call)

static const char *cluster_path;
static surgepage_client *client;
static surgepage_writer *writer;
static surgepage_batch *batch;
static surgepage_page_id page_ids[2];
static char pages[2][SURGEPAGE_PAGE_SIZE];

static void test_invalid_arguments(void) {
    surgepage_client *other_client;
    EXPECT(SURGEPAGE_CONFIG_ERROR, surgepage_open_client("absent.toml", NULL, &other_client));
    assert(strstr(surgepage_get_last_error().message, "absent.toml"));
    EXPECT(SURGEPAGE_INVALID_REQUEST, surgepage_get_page(client, page_ids[0], 0, NULL, NULL));
    EXPECT(SURGEPAGE_INVALID_REQUEST, surgepage_get_pages(client, NULL, 1, 0, pages, NULL));
    EXPECT(SURGEPAGE_INVALID_REQUEST, surgepage_batch_write(batch, page_ids[0], 65536, "x", 1));
    EXPECT(SURGEPAGE_INVALID_REQUEST, surgepage_batch_write(batch, page_ids[0], 8192, "x", 1));
    CHECK(surgepage_batch_add_records(batch, "x", 1));
    EXPECT(SURGEPAGE_INVALID_REQUEST, surgepage_append(writer, batch, NULL, NULL));
    surgepage_clear_batch(batch);
}

static surgepage_appended test_appends_and_reads(void) {
    surgepage_appended appended;
    surgepage_page_info infos[2];
    surgepage_pending_append *pending;
    uint64_t value;
    CHECK(surgepage_batch_truncate(batch, page_ids[0].file, 0));
    CHECK(surgepage_batch_write_image(batch, page_ids[0], pages[0]));
    CHECK(surgepage_batch_insert(batch, page_ids[0], 7, "debit", 5, false));
    CHECK(surgepage_batch_delete(batch, page_ids[0], 7));
    CHECK(surgepage_batch_write(batch, page_ids[0], 100, "hello", 6));
    CHECK(surgepage_append(writer, batch, NULL, &appended));
    CHECK(surgepage_get_saved_position(client, &value));
    assert(value == appended.end);
    CHECK(surgepage_get_file_size(client, page_ids[0].file, SURGEPAGE_LATEST, &value));
    assert(value == 1);
    memset(pages, 1, sizeof pages);
    CHECK(surgepage_get_pages(client, page_ids, 2, appended.end, pages, infos));
    assert(!strcmp(pages[0] + 100, "hello") && pages[1][0] == 0 && !infos[1].is_present);
    CHECK(surgepage_get_page(client, page_ids[0], SURGEPAGE_LATEST, pages[1], infos));
    assert(infos[0].is_present && infos[0].last_change == appended.end);
    assert(!memcmp(pages[0], pages[1], SURGEPAGE_PAGE_SIZE));

    surgepage_condition condition = {appended.start, page_ids, 1, page_ids + 1, 1};
    surgepage_clear_batch(batch);
    CHECK(surgepage_batch_write(batch, page_ids[1], 0, "x", 1));
    EXPECT(SURGEPAGE_CONFLICT, surgepage_append(writer, batch, &condition, NULL));
    surgepage_error error = surgepage_get_last_error();
    assert(error.status == SURGEPAGE_CONFLICT && error.position == appended.end);
    assert(error.page_count == 1 && error.pages[0].file.high == page_ids[0].file.high);
    CHECK(surgepage_submit(writer, batch, NULL, &appended.start, &pending));
    for (int repeat = 0; repeat < 2; repeat++)
        EXPECT(SURGEPAGE_POSITION_MISMATCH, surgepage_wait_for_append(pending, 60000, NULL));
    surgepage_free_pending_append(pending);
    return appended;
}

static void test_subscriptions(surgepage_appended appended) {
    surgepage_batch_subscription *batches;
    surgepage_change_subscription *feed;
    surgepage_saved_batch saved;
    surgepage_page_changes changes;
    CHECK(surgepage_subscribe(client, appended.start, &batches));
    CHECK(surgepage_read_batch(batches, SURGEPAGE_NO_TIMEOUT, &saved));
    assert(saved.end == appended.end && saved.size == saved.end - saved.start);
    assert(!strcmp((const char *)saved.records + saved.size - 6, "hello"));
    EXPECT(SURGEPAGE_TIMEOUT, surgepage_read_batch(batches, 1, &saved));
    surgepage_close_batch_subscription(batches);
    CHECK(surgepage_subscribe_page_changes(client, appended.start, &feed));
    CHECK(surgepage_read_page_changes(feed, 60000, &changes));
    assert(changes.page_count == 4 && changes.pages[3].position == appended.end);
    assert(changes.truncation_count == 1 && changes.truncations[0].last_file.low == 5);
    surgepage_close_change_subscription(feed);
    CHECK(surgepage_subscribe(client, SURGEPAGE_LATEST, &batches));
    surgepage_batch *other_batch = surgepage_create_batch();
    CHECK(surgepage_batch_write(other_batch, surgepage_make_page_id(6, 0), 0, "x", 1));
    CHECK(surgepage_append(writer, other_batch, NULL, &appended));
    surgepage_free_batch(other_batch);
    CHECK(surgepage_read_batch(batches, 60000, &saved));
    assert(saved.end == appended.end);
    surgepage_close_batch_subscription(batches);
}

/* Another writer changes the read page during the first attempt. */
static surgepage_status change_page(surgepage_transaction *transaction, void *context) {
    int *call_count = (int *)context;
    bool is_present[2];
    CHECK(surgepage_transaction_get_page(transaction, page_ids[1], pages[1], is_present));
    if (++*call_count == 1) CHECK(surgepage_append(writer, batch, NULL, NULL));
    surgepage_batch *own_batch = surgepage_transaction_get_batch(transaction);
    CHECK(surgepage_batch_write(own_batch, page_ids[0], 0, call_count, sizeof *call_count));
    CHECK(surgepage_transaction_add_unchecked_page(transaction, page_ids[0]));
    CHECK(surgepage_transaction_get_pages(transaction, page_ids, 2, pages, is_present));
    assert(!memcmp(pages[0], call_count, sizeof *call_count) && is_present[1] == (*call_count > 1));
    assert(surgepage_transaction_get_position(transaction) > 0);
    return *call_count > 2 ? -7 : SURGEPAGE_OK;
}

static void test_transactions(void) {
    int call_count = 0, saved_count;
    surgepage_committed committed;
    CHECK(surgepage_run_transaction(client, change_page, &call_count, &committed));
    assert(committed.conflict_count == 1);
    EXPECT(-7, surgepage_run_transaction(client, change_page, &call_count, NULL));
    CHECK(surgepage_get_page(client, page_ids[0], SURGEPAGE_LATEST, pages[0], NULL));
    memcpy(&saved_count, pages[0], sizeof saved_count);
    assert(saved_count == 2);
}

static void test_all_calls(void) {
    static uint64_t run_count;
    surgepage_options options = {NULL, 60000, 1 << 20};
    surgepage_cache_statistics statistics;
    uint64_t lease;
    run_count++;
    for (uint32_t block = 0; block < 2; block++) {
        page_ids[block] = surgepage_make_page_id(5, block);
        page_ids[block].file.high = (uint64_t)getpid() << 8 | run_count;
    }
    CHECK(surgepage_open_client(cluster_path, &options, &client));
    CHECK(surgepage_open_writer(client, false, &writer));
    batch = surgepage_create_batch();
    test_invalid_arguments();
    surgepage_appended appended = test_appends_and_reads();
    test_subscriptions(appended);
    test_transactions();
    CHECK(surgepage_acquire_lease(client, appended.end, 60000, &lease));
    CHECK(surgepage_renew_lease(client, lease, appended.end, 60000));
    CHECK(surgepage_renew_lease(client, lease, SURGEPAGE_LATEST, 60000));
    CHECK(surgepage_release_lease(client, lease));
    EXPECT(SURGEPAGE_LEASE_ENDED, surgepage_renew_lease(client, lease, appended.end, 60000));
    CHECK(surgepage_accept_epoch(client));
    CHECK(surgepage_get_cache_statistics(client, &statistics));
    assert(statistics.miss_count > 0 && statistics.used_bytes == 0);
    surgepage_free_batch(batch);
    CHECK(surgepage_close_writer(writer));
    surgepage_close_client(client);
}

static void test_calls_at_exit(void) {
    assert(strstr(surgepage_get_last_error().message, "lease"));
    test_all_calls();
}

static void test_calls_in_destructor(void *value) {
    int previous_state;
    (void)value;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state);
    test_all_calls();
}

#ifdef __cplusplus
/* Its destructor runs after those of the thread-locals that the thread first uses after it. */
struct ThreadLocalCaller {
    ThreadLocalCaller() { surgepage_close_client(NULL); }
    ~ThreadLocalCaller() { test_calls_in_destructor(NULL); }
};
#endif

static void *test_calls_in_cancelled_thread(void *key) {
#ifdef __cplusplus
    thread_local ThreadLocalCaller caller;
#endif
    pthread_setspecific(*(pthread_key_t *)key, key);
    pthread_cancel(pthread_self());
    test_all_calls();
    pthread_testcancel();
    return NULL;
}

static void ignore_signal(int number) { (void)number; }

int main(int argc, char **argv) {
    struct itimerval timer = {{0, 1000}, {0, 1000}};
    struct sigaction action;
    pthread_key_t key;
    pthread_t thread;
    void *result;
    assert(argc == 2);
    cluster_path = argv[1];
    /* Without SA_RESTART, each signal interrupts a system call. */
    memset(&action, 0, sizeof action);
    action.sa_handler = ignore_signal;
    sigaction(SIGALRM, &action, NULL);
    setitimer(ITIMER_REAL, &timer, NULL);
    test_all_calls();
    pthread_key_create(&key, test_calls_in_destructor);
    pthread_create(&thread, NULL, test_calls_in_cancelled_thread, &key);
    pthread_join(thread, &result);
    assert(result == PTHREAD_CANCELED);
    atexit(test_calls_at_exit);
    return 0;
}
