/* Threads make transfers between shared accounts, and the balances are checked.
 *
 *   cc -pthread ledger.c $(pkg-config --cflags --libs surgepage) -o ledger
 *   ./ledger CLUSTER_FILE
 */

#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <surgepage.h>

enum { LEDGER_FILE = 101, ACCOUNT_COUNT = 50, THREAD_COUNT = 8, TRANSFERS_PER_THREAD = 100 };

typedef struct {
    uint32_t accounts[2];
    int64_t cents;
} transfer;

static surgepage_client *client;

static void check_status(surgepage_status status) {
    if (status != SURGEPAGE_OK) {
        fprintf(stderr, "error: %s\n", surgepage_get_last_error().message);
        exit(1);
    }
}

/* Each account's balance is at the start of its page. After a conflict, this runs again. */
static surgepage_status apply_transfer(surgepage_transaction *transaction, void *context) {
    const transfer *request = context;
    for (int side = 0; side < 2; side++) {
        surgepage_page_id page_id = surgepage_make_page_id(LEDGER_FILE, request->accounts[side]);
        char page[SURGEPAGE_PAGE_SIZE];
        int64_t balance;
        surgepage_status status = surgepage_transaction_get_page(transaction, page_id, page, NULL);
        if (status != SURGEPAGE_OK) return status;
        memcpy(&balance, page, sizeof balance);
        balance += side == 0 ? -request->cents : request->cents;
        status = surgepage_batch_write(surgepage_transaction_get_batch(transaction), page_id, 0,
                                       &balance, sizeof balance);
        if (status != SURGEPAGE_OK) return status;
    }
    return SURGEPAGE_OK;
}

static void *make_transfers(void *argument) {
    unsigned seed = (unsigned)(uintptr_t)argument;
    uintptr_t conflict_count = 0;
    for (int index = 0; index < TRANSFERS_PER_THREAD; index++) {
        transfer request = {{rand_r(&seed) % ACCOUNT_COUNT, rand_r(&seed) % ACCOUNT_COUNT},
                            1 + rand_r(&seed) % 100000};
        surgepage_committed committed;
        check_status(surgepage_run_transaction(client, apply_transfer, &request, &committed));
        conflict_count += committed.conflict_count;
    }
    return (void *)conflict_count;
}

static int64_t sum_balances(void) {
    static int64_t pages[ACCOUNT_COUNT][SURGEPAGE_PAGE_SIZE / sizeof(int64_t)];
    surgepage_page_id page_ids[ACCOUNT_COUNT];
    int64_t sum = 0;
    for (uint32_t account = 0; account < ACCOUNT_COUNT; account++)
        page_ids[account] = surgepage_make_page_id(LEDGER_FILE, account);
    check_status(
        surgepage_get_pages(client, page_ids, ACCOUNT_COUNT, SURGEPAGE_LATEST, pages, NULL));
    for (uint32_t account = 0; account < ACCOUNT_COUNT; account++) sum += pages[account][0];
    return sum;
}

int main(int argc, char **argv) {
    surgepage_options options = {.cache_size = 64 << 20};
    pthread_t threads[THREAD_COUNT];
    uintptr_t conflict_count = 0;
    if (argc != 2) {
        fprintf(stderr, "usage: %s CLUSTER_FILE\n", argv[0]);
        return 2;
    }
    check_status(surgepage_open_client(argv[1], &options, &client));
    for (uintptr_t index = 0; index < THREAD_COUNT; index++)
        if (pthread_create(&threads[index], NULL, make_transfers, (void *)index) != 0) return 1;
    for (int index = 0; index < THREAD_COUNT; index++) {
        void *result;
        pthread_join(threads[index], &result);
        conflict_count += (uintptr_t)result;
    }
    int64_t sum = sum_balances();
    printf("%d transfers, %" PRIuPTR " conflicts; the balances sum to %" PRId64 "\n",
           THREAD_COUNT * TRANSFERS_PER_THREAD, conflict_count, sum);
    surgepage_close_client(client);
    return sum != 0;
}
