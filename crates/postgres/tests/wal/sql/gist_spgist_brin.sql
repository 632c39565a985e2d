SET enable_seqscan = off;
SET enable_bitmapscan = off;

CREATE TABLE points (id int, location point);
CREATE INDEX ON points USING gist (location);
INSERT INTO points SELECT n, point(n, n * 37 % 101) FROM generate_series(1, 2000) n;
-- An index scan marks dead entries, and an insert into their full page removes them.
DELETE FROM points WHERE id < 500;
SELECT count(id) FROM points WHERE location <@ box '(0,0),(2000,200)';
INSERT INTO points SELECT n, point(n, n * 37 % 101) FROM generate_series(1, 500) n;
DELETE FROM points WHERE id > 1000;
VACUUM points;

CREATE TABLE words (id int, word text);
CREATE INDEX ON words USING spgist (word);
-- The root is still a leaf.
INSERT INTO words SELECT n, NULLIF(n % 9, 0) FROM generate_series(1, 50) n;
DELETE FROM words WHERE id % 2 = 0;
VACUUM words;
INSERT INTO words SELECT n, repeat('prefix', 150) || md5(n::text) FROM generate_series(1, 600) n;
INSERT INTO words SELECT n, left(repeat('prefix', 150), n % 900) || md5(n::text)
FROM generate_series(1, 1500) n;
INSERT INTO words SELECT n, chr(65 + n % 40) || repeat('y', 700) || md5(n::text)
FROM generate_series(1, 1200) n;
INSERT INTO words SELECT n, NULL FROM generate_series(1, 600) n;
DELETE FROM words WHERE id % 3 <> 0;
VACUUM words;
INSERT INTO words SELECT n, repeat('prefix', 150) || md5(n::text) FROM generate_series(1, 200) n;
VACUUM words;

CREATE TABLE ranges (id int, note text STORAGE PLAIN) WITH (fillfactor = 10);
CREATE INDEX ranges_index ON ranges USING brin (note) WITH (pages_per_range = 1);
INSERT INTO ranges SELECT n, repeat('m', 100) FROM generate_series(1, 400) n;
SELECT brin_summarize_new_values('ranges_index');
-- Wider summaries move to other pages.
UPDATE ranges SET note = repeat('z', 400) WHERE id % 5 = 0;
SELECT brin_desummarize_range('ranges_index', 3);

-- The bloom extension writes generic records.
CREATE EXTENSION bloom;
CREATE TABLE filtered (id int);
CREATE INDEX ON filtered USING bloom (id);
INSERT INTO filtered SELECT generate_series(1, 600);
DELETE FROM filtered WHERE id % 2 = 0;
VACUUM filtered;
