-- A load like TPC-C: its main tables, transaction mix and skew, without think times.
create table warehouse as select w, 0::int8 total from generate_series(1, :warehouse_count) w;
create table district as select w, d, 0::int8 total, 3001 next_order from warehouse, generate_series(1, 10) d;
create table item as select i, 100 + i % 9900 price, repeat('i', 70) data from generate_series(1, 100000) i;
create table customer with (fillfactor = 90) as
    select w, d, c, 0::int8 balance, 0 delivery_count, repeat('c', 550) data
    from district, generate_series(1, 3000) c order by 1, 2, 3;
create table stock with (fillfactor = 90) as
    select w, i, 10 + i % 91 quantity, 0 order_count, repeat('s', 290) data from warehouse, item order by 1, 2;
create table orders as select w, d, o, 1 + o * 7 % 3000 c, o <= 2100 is_delivered
    from district, generate_series(1, 3000) o order by 1, 2, 3;
create table new_order as select w, d, o from orders where not is_delivered;
create table order_line as
    select w, d, o, n, 1 + abs(hashint4(((w * 10 + d) * 3000 + o) * 10 + n) % 100000) i, 0 amount,
           is_delivered, repeat('l', 24) data
    from orders, generate_series(1, 10) n order by 1, 2, 3, 4;
create table history (w int, d int, c int, amount int, data text);
alter table warehouse add primary key (w);
alter table district add primary key (w, d);
alter table item add primary key (i);
alter table customer add primary key (w, d, c);
alter table stock add primary key (w, i);
alter table orders add primary key (w, d, o);
create index on orders (w, d, c, o);
alter table new_order add primary key (w, d, o);
alter table order_line add primary key (w, d, o, n);

create function draw_skewed_id(mask int, count int) returns int language sql as
    'select 1 + (random(0, mask) | random(1, count)) % count';

create function run_transaction(warehouse_id int) returns void language plpgsql as $$
declare
    percentile int = random(1, 100);
    district_id int = random(1, 10);
    customer_id int = draw_skewed_id(1023, 3000);
    payment int = random(1, 5000);
    order_id int;
    item_id int;
    line_number int = 0;
begin
    if percentile <= 45 then
        perform from customer where (w, d, c) = (warehouse_id, district_id, customer_id) and balance < 1;
        update district set next_order = next_order + 1 where (w, d) = (warehouse_id, district_id)
            returning next_order - 1 into order_id;
        insert into orders values (warehouse_id, district_id, order_id, customer_id, false);
        insert into new_order values (warehouse_id, district_id, order_id);
        for item_id in select draw_skewed_id(8191, 100000) from generate_series(1, random(5, 15)) order by 1 loop
            line_number = line_number + 1;
            update stock set quantity = 10 + (quantity + 76) % 91, order_count = order_count + 1
                where (w, i) = (warehouse_id, item_id);
            insert into order_line
                select warehouse_id, district_id, order_id, line_number, i, price, false, repeat('l', 24)
                from item where i = item_id;
        end loop;
    elsif percentile <= 88 then
        update warehouse set total = total + payment where w = warehouse_id;
        update district set total = total + payment where (w, d) = (warehouse_id, district_id);
        update customer set balance = balance - payment where (w, d, c) = (warehouse_id, district_id, customer_id);
        insert into history values (warehouse_id, district_id, customer_id, payment, repeat('h', 24));
    elsif percentile <= 92 then
        select max(o) into order_id from orders where (w, d, c) = (warehouse_id, district_id, customer_id);
        perform sum(amount) from order_line where (w, d, o) = (warehouse_id, district_id, order_id);
    elsif percentile <= 96 then
        for district_id in 1..10 loop
            select min(o) into order_id from new_order where (w, d) = (warehouse_id, district_id);
            delete from new_order where (w, d, o) = (warehouse_id, district_id, order_id);
            continue when not found;
            update orders set is_delivered = true where (w, d, o) = (warehouse_id, district_id, order_id)
                returning c into customer_id;
            update order_line set is_delivered = true where (w, d, o) = (warehouse_id, district_id, order_id);
            update customer set delivery_count = delivery_count + 1
                where (w, d, c) = (warehouse_id, district_id, customer_id);
        end loop;
    else
        select next_order into order_id from district where (w, d) = (warehouse_id, district_id);
        perform count(distinct i) from order_line line
            where (w, d) = (warehouse_id, district_id) and o between order_id - 20 and order_id
            and (select quantity from stock where (w, i) = (warehouse_id, line.i)) < 15;
    end if;
end $$;
