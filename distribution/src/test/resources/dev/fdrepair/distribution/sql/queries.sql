# Queries whose columns, rows and error codes must equal PostgreSQL's.
SELECT 1, 007, -2147483649, 1.50, 1e3, 'a', NULL, true, 7 / 2, -7 % 3, 7 / 2.0, 2 ^ 10
SELECT (1 / 3.0)::numeric(10, 4)::text, round(2.5)::text, round(12.5, 2)::text, 1e20::float8::text, 0.1::float4::text
SELECT 2.5::int, 2.5::float8::int, 0.1::float8::numeric::text, 'abcdef'::varchar(3), 't'::boolean::text
SELECT substr('hello', -1, 3), substr('hello', 0), trim(leading 'x' FROM 'xxa'), reverse('abc'), concat_ws('-', 1, NULL, 'a')
SELECT rpad('a', 3), translate('abc', 'ab', 'x'), strpos('abc', ''), ascii('a'), chr(65), octet_length('é'), repeat('ab', 2)
SELECT timestamptz '2026-07-01 10:00' + interval '1 day', timestamp '2026-01-31 10:00' AT TIME ZONE 'UTC', date '2026-01-31' + interval '1' month
SELECT (timestamptz '2026-07-01 10:00' - timestamptz '2026-01-01')::text, age(timestamp '2026-03-05', timestamp '2024-01-01')::text
SELECT extract(epoch FROM timestamptz '2026-01-01 00:00:01.5+00'), extract(dow FROM date '2026-01-31'), date_part('second', time '10:00:01.25')
SELECT to_date('31/01/2026', 'DD/MM/YYYY'), to_char(timestamp '2026-01-31 15:04:05', 'Dy Mon DD "at" HH24:MI'), make_date(2026, 2, 28)
SELECT now() > '2020-01-01', current_date - current_date, current_schema(), pg_typeof(1.5)::text
SELECT ARRAY['a b', NULL, 'NULL', '', 'x"y'], (ARRAY[4, 5])[2], cardinality('{1,2}'::int[]), string_to_array('a,b', ',')
SELECT * FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY t(letter, number)
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) t
SELECT n FROM generate_series(1, 10, 3) n ORDER BY n DESC OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT sum(n) FROM r
WITH east AS (SELECT state FROM states WHERE region = 'east') SELECT count(*) FROM claims, east e WHERE claims.state = e.state
SELECT state FROM claims EXCEPT SELECT state FROM states INTERSECT SELECT 'MA'
(SELECT id FROM claims ORDER BY id LIMIT 2) UNION ALL (SELECT state FROM states) ORDER BY 1 DESC LIMIT 5
SELECT * FROM claims JOIN states USING (state) WHERE id < '0020'
SELECT state, count(id), count(region) FROM claims FULL JOIN states USING (state) GROUP BY state
SELECT a.id, b.id FROM claims a JOIN claims b ON a.amount = b.amount AND a.id < b.id
SELECT s.state, t.id FROM states s, LATERAL (SELECT id FROM claims WHERE state = s.state ORDER BY id LIMIT 1) t WHERE s.rate > '1' ORDER BY 1
SELECT id, name, count(*) FROM claims WHERE id < '0009' GROUP BY id
SELECT state, array_agg(DISTINCT units ORDER BY units) FROM claims GROUP BY state ORDER BY 1
SELECT stddev(units::int), percentile_cont(0.5) WITHIN GROUP (ORDER BY amount::numeric) FROM claims
SELECT count(*), sum(units::int), max(name) FROM claims WHERE false
SELECT count(*) FROM claims WHERE id LIKE 'none%' GROUP BY state
SELECT 1 FROM claims HAVING count(*) > 1
SELECT id, lag(name, 2, '?') OVER (ORDER BY id), count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM claims
SELECT id FROM claims WHERE name LIKE ANY (ARRAY['Sm%', 'l_']) AND units <> ALL ('{1,2}')
SELECT state, (SELECT max(id) FROM claims WHERE claims.state = states.state) FROM states
SELECT 'claims'::regclass::text, 'int4'::regtype::text, to_regclass('absent'), format_type(1184, NULL)
SELECT column_name::text, data_type::text, is_nullable::text FROM information_schema.columns WHERE table_name = 'claims' ORDER BY ordinal_position
SELECT column_name::text FROM information_schema.table_constraints JOIN information_schema.key_column_usage USING (constraint_name) WHERE table_constraints.table_name = 'states'
SELECT tablename::text, indexname::text FROM pg_indexes WHERE tablename = 'states'
SELECT 1 / 0
SELECT sum(1 / (units::int - 3)) FROM claims
SELECT 2147483647 + 1
SELECT amount::int FROM claims
SELECT max(name::numeric) FROM claims
SELECT name::date FROM claims
SELECT sum(amount) FROM claims
SELECT name, count(*) FROM claims
SELECT state FROM claims, states
SELECT id FROM claims WHERE state = (SELECT state FROM states)
SELECT DISTINCT state FROM claims ORDER BY id
SELECT id FROM claims ORDER BY 2
SELECT id FROM claims UNION SELECT 1
SELECT absent FROM claims
SELECT * FROM pg_catalog.absent
SELECT x::numeric, x::numeric(12, 3) FROM unnest(ARRAY['999999999', '.00000001', '-1.0005', '1e-12', '2E3', ' 7 ', '123456.7890123', NULL]) x
SELECT x::int FROM unnest(ARRAY['007', ' -3 ', '+4']) x
SELECT x::int FROM unnest(ARRAY['1', '']) x
SELECT x::numeric(3, 1) FROM unnest(ARRAY['1', '100']) x
SELECT sum(DISTINCT 3), count(DISTINCT 'a'::text), count(*) FROM claims WHERE name LIKE 'absent%'
SELECT extract(YEAR FROM day::date)::int, extract(dow FROM day::date) / 2, extract(week FROM day::date)::text, extract(minute FROM interval '90 minutes') FROM claims
SELECT substring(name FROM '[a-c]+'), substring(id FROM '2'), substring(day FROM '-(\d+)-'), substring(id, '1(0)?'), substring(id FROM '[(\d]\(?'), substr(id, '2') FROM claims
SELECT regexp_replace(id, '(1)', '[\&\1\0\\\x]'), regexp_replace(id || E'\nb', '^b', 'X', 'n'), regexp_replace(id || E'\nb', '1.b', 'X', 'g'), initcap('o''neil-VAN 2nd' || id) FROM claims
SELECT z, timestamptz '2026-07-02 10:00+00' AT TIME ZONE z, timestamp '2026-07-02 10:00' AT TIME ZONE z FROM unnest(ARRAY['UTC', 'utc', 'Europe/Berlin', 'PST', 'edt', 'BST', 'CET', 'UTC+5', 'GMT-2', '+05', '-05:30', 'Etc/GMT+5', NULL]) z
SELECT now() AT TIME ZONE 'Atlantis'
SELECT to_date(d, 'DD/MM/YY'), to_date('19' || right(d, 2), 'YYYY'), to_timestamp(d || ' 12:30', 'DD/MM/YY HH:MI'), to_timestamp(d || ' 12:30 PM', 'DD/MM/YY HH12:MI AM'), to_timestamp(d || ' 12', 'DD/MM/YY HH24') FROM unnest(ARRAY['01/02/26', '01/02/69', '01/02/70']) d
SELECT date_trunc('century', d), date_trunc('millennium', d), date_trunc('milliseconds', d), date_part('seconds', d), date_part('milliseconds', d), extract(milliseconds FROM d), date_part('millennium', d) FROM unnest(ARRAY[timestamp '2000-06-01 10:00:01.5005', timestamp '2001-01-01']) d
SELECT interval '-1 day 2 hours'::text, interval '-14 months'::text, interval '-1 month 1 day 1 hour'::text, interval '1 day -2 hours'::text, interval '-11 days'::text
SELECT string_to_array(id, ''), string_to_array(id, NULL), string_to_array(nullif(id, id), ''), ARRAY[id, NULL] @> ARRAY[nullif(id, '1')], ARRAY[nullif(id, '1')] <@ ARRAY[id, NULL] FROM claims
SELECT state, string_agg(DISTINCT units, ','), array_agg(DISTINCT name), string_agg(DISTINCT 'a', ',') FROM claims GROUP BY state
SELECT quote_literal(name::"pg_catalog"."text"), quote_literal('a\''b'), quote_literal('{a}'::"pg_catalog"."_text"::text) FROM claims
SELECT (NULL::text[])[2], ('{1}'::int[])[1], (CASE WHEN true THEN '{a}'::text[] END)[1]
