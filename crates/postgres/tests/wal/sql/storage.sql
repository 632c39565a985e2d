-- Truncations, drops, databases, tablespaces and init forks.
CREATE TABLE shrinking AS SELECT n AS id, repeat('x', 500) AS note FROM generate_series(1, 400) n;
VACUUM shrinking;
DELETE FROM shrinking WHERE id > 150;
VACUUM shrinking;
INSERT INTO shrinking SELECT n, 'y' FROM generate_series(1, 400) n;

CREATE TABLE emptied AS TABLE shrinking;
DELETE FROM emptied;
VACUUM emptied;

BEGIN;
CREATE TABLE aborted AS TABLE shrinking;
ROLLBACK;

CREATE TABLE dropped AS TABLE shrinking;
BEGIN;
SAVEPOINT before_drop;
DROP TABLE dropped;
RELEASE before_drop;
PREPARE TRANSACTION 'drop_table';
COMMIT PREPARED 'drop_table';

CREATE UNLOGGED TABLE unlogged (id serial PRIMARY KEY);
CREATE INDEX ON unlogged USING hash (id);

SET allow_in_place_tablespaces = on;
CREATE TABLESPACE extra LOCATION '';
ALTER TABLE shrinking SET TABLESPACE extra;
UPDATE shrinking SET note = 'z' WHERE id < 10;
VACUUM FULL pg_class;

CREATE DATABASE scratch;
DROP DATABASE scratch;
