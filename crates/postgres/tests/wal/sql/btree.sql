-- Wide keys give a tree of several levels from few rows.
CREATE TABLE wide (id int, padding text STORAGE PLAIN DEFAULT repeat('x', 480));
CREATE INDEX ON wide (padding, id);
INSERT INTO wide (id) SELECT n * 7919 % 1500 FROM generate_series(1, 1500) n;
-- Deleting all but the last leaf lowers the fast root, and new rows split it again.
DELETE FROM wide WHERE id < 1498;
VACUUM wide;
INSERT INTO wide (id) SELECT generate_series(1500, 1800);

-- Duplicates give posting lists, and reused TIDs split them.
CREATE TABLE duplicates (id int, category int, version int);
CREATE INDEX ON duplicates (category);
CREATE INDEX ON duplicates (version);
INSERT INTO duplicates SELECT n, n % 200, 0 FROM generate_series(1, 4000) n;
DELETE FROM duplicates WHERE id % 3 <> 0;
VACUUM duplicates;
REINDEX TABLE duplicates;
INSERT INTO duplicates SELECT n, n % 199, 0 FROM generate_series(1, 2500) n;
-- Dead versions cause deletions instead of splits.
SELECT 'UPDATE duplicates SET version = version + 1 WHERE id < 200' FROM generate_series(1, 10) \gexec
VACUUM duplicates;
