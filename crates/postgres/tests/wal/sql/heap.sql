-- Heap, visibility map and sequence records.
CREATE TABLE items (id serial PRIMARY KEY, amount int, note text) WITH (fillfactor = 70);
INSERT INTO items (amount, note) SELECT n, md5(n::text) FROM generate_series(1, 1000) n;
VACUUM FREEZE items;
-- Each of these clears bits in the visibility map.
SELECT id FROM items WHERE id = 100 FOR UPDATE;
DELETE FROM items WHERE id = 300;
UPDATE items SET amount = NULL WHERE id = 500;
UPDATE items SET note = repeat(note, 50) WHERE id BETWEEN 700 AND 720;
INSERT INTO items VALUES (1001, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET amount = -1;
COPY items FROM STDIN (FORMAT csv);
2001,1,a
2002,,bc
\.
SELECT format('UPDATE items SET amount = %s WHERE id < 40', n) FROM generate_series(1, 9) n \gexec
DELETE FROM items WHERE id % 3 = 0;
VACUUM items;

-- A key-share lock follows the update chain of an open transaction, and creates a multixact.
BEGIN;
UPDATE items SET amount = 7 WHERE id = 200;
PREPARE TRANSACTION 'open_update';
SELECT id FROM items WHERE id = 200 FOR KEY SHARE;
COMMIT PREPARED 'open_update';
VACUUM FREEZE items;

CREATE TABLE partitioned (id int) PARTITION BY LIST (id);
CREATE TABLE partition_one PARTITION OF partitioned FOR VALUES IN (1);
CREATE TABLE partition_default PARTITION OF partitioned DEFAULT;
INSERT INTO partitioned VALUES (1);
UPDATE partitioned SET id = 2;
