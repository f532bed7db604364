create table jobs (id bigint generated always as identity primary key, zone text, is_sent boolean default false);
create index on jobs (id) where not is_sent;

-- It has no key, so that a move which came twice would show.
create table moves (id bigint, carrier text, at timestamptz default now());
create table place as select '' as cursor;
