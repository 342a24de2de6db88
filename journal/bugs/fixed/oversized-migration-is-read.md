# A migration file of 1 GiB was read before it was refused

## Who found it

The report on guards, by a model.

## How it showed

`migration/oversized_file_is_read_whole`. The report measured 4,106 MiB of memory before the error about the limit of 16 MiB.

## Cause

The size was checked when the text was compiled.

## Fix

The directory's reader refuses a file above 96 MiB by its length. That is the largest request of 0.1.0, which had no limit for migrations, so
every file that it published can still be read. A file between the two sizes is refused when it is compiled, as before.

## Attempts that failed

None.

## Cost

One `stat` for each file.

## Tests

`a_huge_file_is_refused_before_it_is_read` in `migrate/tests/migrate/files.rs`.
