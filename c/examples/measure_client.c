/* Times one thread against a running cluster, whose file 200 it overwrites. Usage: CLUSTER_FILE */

#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <surgepage.h>
#include <time.h>

enum { DATA_FILE = 200, PAGE_COUNT = 1024, BATCH_PAGES = 256, STEP_SECONDS = 2 };

static surgepage_client *client;
static surgepage_writer *writer;
static surgepage_batch *batch;
static surgepage_appended images;
static surgepage_page_id page_ids[PAGE_COUNT];
static unsigned char pages[BATCH_PAGES][SURGEPAGE_PAGE_SIZE];

static void check_status(surgepage_status status) {
    if (status != SURGEPAGE_OK) {
        fprintf(stderr, "error: %s\n", surgepage_get_last_error().message);
        exit(1);
    }
}

static void check_pages(size_t first_block, size_t page_count) {
    for (size_t index = 0; index < page_count; index++)
        if (pages[index][SURGEPAGE_PAGE_SIZE - 1] != (first_block + index) % 256) abort();
}

static void add_records(surgepage_batch *target, size_t page_count) {
    static const char data[100];
    for (size_t index = 0; index < page_count; index++)
        check_status(surgepage_batch_write(target, page_ids[index], 0, data, sizeof data));
}

static void read_pages(size_t page_count) {
    size_t block = (size_t)rand() % (PAGE_COUNT - page_count);
    check_status(page_count == 1
                     ? surgepage_get_page(client, page_ids[block], images.end, pages, NULL)
                     : surgepage_get_pages(client, page_ids + block, page_count, images.end, pages, NULL));
    check_pages(block, page_count);
}

static void append_records(size_t page_count) {
    surgepage_clear_batch(batch);
    add_records(batch, page_count);
    check_status(surgepage_append(writer, batch, NULL, NULL));
}

static surgepage_status update_pages(surgepage_transaction *transaction, void *context) {
    size_t page_count = *(size_t *)context;
    check_status(surgepage_transaction_get_pages(transaction, page_ids, page_count, pages, NULL));
    check_pages(0, page_count);
    add_records(surgepage_transaction_get_batch(transaction), page_count);
    return SURGEPAGE_OK;
}

static void run_transaction(size_t page_count) {
    check_status(surgepage_run_transaction(client, update_pages, &page_count, NULL));
}

static double read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void measure_step(const char *name, void (*operation)(size_t), size_t page_count,
                         size_t items_per_call) {
    double start_time = read_clock(CLOCK_MONOTONIC), elapsed, item_count = 0;
    double start_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    while ((elapsed = read_clock(CLOCK_MONOTONIC) - start_time) < STEP_SECONDS) {
        operation(page_count);
        item_count += (double)items_per_call;
    }
    double cpu_micros = (read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_time) * 1e6 / item_count;
    printf("%-32s%9.0f /s %7.1f us of client CPU\n", name, item_count / elapsed, cpu_micros);
}

int main(int argc, char **argv) {
    check_status(surgepage_open_client(argc == 2 ? argv[1] : NULL, NULL, &client));
    check_status(surgepage_open_writer(client, false, &writer));
    batch = surgepage_create_batch();
    for (uint32_t block = 0; block < PAGE_COUNT; block++) {
        page_ids[block] = surgepage_make_page_id(DATA_FILE, block);
        memset(pages[0], (int)(block % 256), SURGEPAGE_PAGE_SIZE);
        check_status(surgepage_batch_write_image(batch, page_ids[block], pages[0]));
    }
    check_status(surgepage_append(writer, batch, NULL, &images));
    measure_step("get_page, 1 in flight", read_pages, 1, 1);
    measure_step("get_pages of 256, for each page", read_pages, BATCH_PAGES, BATCH_PAGES);
    measure_step("append, 1 in flight", append_records, 1, 1);
    measure_step("append to 256 pages", append_records, BATCH_PAGES, 1);
    measure_step("transaction on 1 page", run_transaction, 1, 1);
    measure_step("transaction on 256 pages", run_transaction, BATCH_PAGES, 1);
    surgepage_free_batch(batch);
    check_status(surgepage_close_writer(writer));
    surgepage_close_client(client);
    return 0;
}
