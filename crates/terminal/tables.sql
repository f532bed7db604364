-- The terminal operating system's own tables: its machines, and the jobs that it has planned for them.
create table machines (name text primary key);
create table jobs (
    id bigint generated always as identity primary key,
    container text not null,
    crane text not null,
    carrier text not null,
    is_sent boolean not null default false
);
create index on jobs (id) where not is_sent;

-- What the reader stores. `moves` has no key, so that a move which came twice would show.
create table moves (job bigint not null, carrier text not null);
create table reader as select '' as cursor;

-- Stands in for the planning of a ship. With `ahead`, it leaves at most so many jobs undone.
create procedure plan(count integer, ahead integer default null) language sql as $$
    insert into jobs (container, crane, carrier)
    select 'MSKU' || (1000000 + floor(random() * 9000000)),
        cranes[1 + floor(random() * cardinality(cranes))],
        carriers[1 + floor(random() * cardinality(carriers))]
    from generate_series(1, least(count, ahead - (select count(*) from jobs) + (select count(*) from moves))), (
        select array_agg(name) filter (where name like 'crane/%') as cranes,
            array_agg(name) filter (where name like 'carrier/%') as carriers
        from machines
    ) as fleet
$$;
