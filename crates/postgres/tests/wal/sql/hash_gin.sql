-- One frequent key gives a chain of overflow pages.
CREATE TABLE hashed (id int, key int);
CREATE INDEX ON hashed USING hash (key);
INSERT INTO hashed SELECT n, CASE n % 4 WHEN 0 THEN n ELSE 1 END FROM generate_series(1, 4000) n;
DELETE FROM hashed WHERE id % 5 = 0;
VACUUM hashed;
-- An index scan marks dead entries, and an insert into their full page removes them.
SET enable_seqscan = off;
SET enable_bitmapscan = off;
DELETE FROM hashed WHERE id % 5 = 1;
SELECT count(id) FROM hashed WHERE key = 1;
INSERT INTO hashed SELECT n, 1 FROM generate_series(1, 1200) n;
DELETE FROM hashed WHERE id > 300;
VACUUM hashed;
-- More than 512 initial buckets.
CREATE TABLE estimated (key int);
INSERT INTO estimated VALUES (1);
SELECT pg_restore_relation_stats(
    'schemaname', 'public', 'relname', 'estimated', 'relpages', 1, 'reltuples', 28000::real);
CREATE INDEX ON estimated USING hash (key) WITH (fillfactor = 10);

-- Tag 0 gets a posting tree of several leaves.
CREATE TABLE tagged (id int, tags int[]);
COPY tagged FROM PROGRAM 'seq 30000 | sed "s/$/,{0}/"' (FORMAT csv);
CREATE INDEX ON tagged USING gin (tags) WITH (fastupdate = off);
DELETE FROM tagged WHERE id % 50 = 0 OR id BETWEEN 7000 AND 16000;
VACUUM tagged;
INSERT INTO tagged SELECT n, ARRAY[0, n % 900 + 2, 1] FROM generate_series(1, 3000) n;
DELETE FROM tagged WHERE id < 200;
VACUUM tagged;

CREATE TABLE pending (tags int[]);
CREATE INDEX ON pending USING gin (tags) WITH (gin_pending_list_limit = 64);
INSERT INTO pending SELECT ARRAY(SELECT generate_series(n, n + 20)) FROM generate_series(1, 200) n;
INSERT INTO pending SELECT ARRAY(SELECT generate_series(1, 1000));
VACUUM pending;
