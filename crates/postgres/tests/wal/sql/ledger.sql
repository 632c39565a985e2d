-- A double-entry ledger with secondary indexes, settlement, purging and VACUUM.
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric NOT NULL DEFAULT 0, owner text UNIQUE);
CREATE TABLE entries (
    id bigserial PRIMARY KEY,
    account_id int NOT NULL REFERENCES accounts,
    amount numeric NOT NULL,
    day int NOT NULL,
    is_settled boolean NOT NULL DEFAULT false,
    memo text
);
ALTER TABLE entries REPLICA IDENTITY FULL;
CREATE INDEX ON entries (account_id, day);
CREATE INDEX ON entries (day) WHERE NOT is_settled;
INSERT INTO accounts SELECT n, 0, md5(n::text) FROM generate_series(0, 499) n;

CREATE PROCEDURE post_transfers(posting_day int) LANGUAGE plpgsql AS $$
DECLARE
    payer int;
    payee int;
    long_memo text := (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 4000) n);
BEGIN
    FOR n IN 1..500 LOOP
        payer := (n * 7919 + posting_day) % 500;
        payee := n % 7;
        UPDATE accounts SET balance = balance - n / 100.0 WHERE id = payer;
        UPDATE accounts SET balance = balance + n / 100.0 WHERE id = payee;
        INSERT INTO entries (account_id, amount, day, memo) VALUES
            (payer, -n / 100.0, posting_day, CASE n WHEN 1 THEN long_memo END),
            (payee, n / 100.0, posting_day, 'transfer ' || n);
        IF n % 20 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
    END LOOP;
END
$$;

SELECT format('CALL post_transfers(%s)', day),
       format('UPDATE entries SET is_settled = true WHERE day = %s', day - 1),
       format('DELETE FROM entries WHERE day = %s', day - 3),
       CASE day % 2 WHEN 0 THEN 'VACUUM (FREEZE, ANALYZE) accounts, entries' END
FROM generate_series(1, 6) day \gexec
