//! `fleet roofline`: measures the primitives that bound the product's speed on this machine.
//!
//! `journal/checks/rooflines.md` gives the bound of each target in these primitives. Every figure is the
//! median of repeated calls, so a short disturbance does not lower a roofline.

use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anabranch_base::compute_hash;
use anabranch_store::{FileSystem, OpenMode, OsFileSystem};
use anyhow::{Result, ensure};

use crate::dataset::Dataset;
use crate::dataset::schema::{Profile, Table};
use crate::driver::run_concurrently;
use crate::random::{Random, Stream};
use crate::time::check_interrupt;

/// The size of a page, of a typical tree node, and of the alignment of direct transfers.
const PAGE_SIZE: usize = 4 << 10;
const TRANSFER_SIZE: usize = 4 << 20;
/// Concurrent sequential transfers.
const QUEUE_DEPTH: usize = 8;
const FILE_SIZE: usize = 512 << 20;
/// Larger than the processor's caches.
const COPY_SIZE: usize = 256 << 20;
const MIN_SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_COUNT: usize = 2000;
const SAMPLING_DURATION: Duration = Duration::from_millis(700);

#[derive(clap::Args)]
pub struct RooflineOptions {
    /// Where to write 512 MiB of temporary data [default: the system's temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
}

/// Prints one line for each primitive.
pub fn measure_primitives(options: RooflineOptions) -> Result<()> {
    let parent = options.work_directory.unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)?;
    print_figure("Cores", std::thread::available_parallelism()?.get() as f64, "");
    report_latency("Start and exit of `true`", || {
        ensure!(Command::new("/usr/bin/true").status()?.success(), "/usr/bin/true failed");
        Ok(())
    })?;
    measure_loopback()?;
    measure_processor()?;
    measure_disk(&tempfile::tempdir_in(parent)?.path().join("data"))
}

fn print_figure(name: &str, value: f64, unit: &str) {
    println!("{name:<44} {value:>9.1} {unit}");
}

/// Returns the median duration of `operation` in seconds.
fn time_operation(mut operation: impl FnMut() -> Result<()>) -> Result<f64> {
    let (deadline, mut durations) = (Instant::now() + SAMPLING_DURATION, Vec::new());
    while durations.len() < MIN_SAMPLE_COUNT
        || (durations.len() < MAX_SAMPLE_COUNT && Instant::now() < deadline)
    {
        check_interrupt()?;
        let start = Instant::now();
        operation()?;
        durations.push(start.elapsed());
    }
    durations.sort_unstable();
    Ok(durations[durations.len() / 2].as_secs_f64())
}

fn report_latency(name: &str, operation: impl FnMut() -> Result<()>) -> Result<()> {
    time_operation(operation).map(|seconds| print_figure(name, seconds * 1e6, "µs"))
}

/// `operation` processes `size` bytes.
fn report_bandwidth(name: &str, size: usize, operation: impl FnMut() -> Result<()>) -> Result<()> {
    time_operation(operation).map(|seconds| print_figure(name, size as f64 / seconds / 1e6, "MB/s"))
}

fn measure_loopback() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    let connect = || anyhow::Ok((TcpStream::connect(address)?, listener.accept()?.0));
    report_latency("Loopback connect, accept and close", || connect().map(drop))?;
    for size in [1, TRANSFER_SIZE] {
        let (mut client, mut server) = connect()?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let (request, mut buffer) = (vec![1; size], vec![0; size]);
        // The thread ends when `client` is dropped.
        std::thread::spawn(move || {
            while server.read_exact(&mut buffer).and_then(|()| server.write_all(&[1])).is_ok() {}
        });
        let exchange =
            || Ok(client.write_all(&request).and_then(|()| client.read_exact(&mut [0]))?);
        match size {
            1 => report_latency("Loopback round trip between threads", exchange)?,
            _ => report_bandwidth("Loopback transfer, one connection", size, exchange)?,
        }
    }
    Ok(())
}

/// Hashes and compresses the workload's events as CSV, one page at a time.
fn measure_processor() -> Result<()> {
    let mut text = Vec::new();
    Dataset::new(Profile::Standard, 60_000, 1, 1).write_csv(Table::Events, &mut text)?;
    let (pages, _) = text.as_chunks::<PAGE_SIZE>();
    let (size, mut buffer) = (size_of_val(pages), [0; 2 * PAGE_SIZE]);
    report_bandwidth("SHA-256 of 4 KiB, one core", size, || {
        pages.iter().for_each(|page| _ = black_box(compute_hash(page)));
        Ok(())
    })?;
    report_bandwidth("LZ4 compression of 4 KiB, one core", size, || {
        let mut compress = |page| lz4_flex::block::compress_into(page, black_box(&mut buffer));
        Ok(pages.iter().try_for_each(|page| compress(page).map(drop))?)
    })?;
    let blocks: Vec<_> = pages.iter().map(|page| lz4_flex::block::compress(page)).collect();
    report_bandwidth("LZ4 decompression to 4 KiB, one core", size, || {
        let mut decompress =
            |block| lz4_flex::block::decompress_into(block, black_box(&mut buffer));
        Ok(blocks.iter().try_for_each(|block| decompress(block).map(drop))?)
    })?;
    let (source, mut target) = (vec![1_u8; COPY_SIZE], vec![2_u8; COPY_SIZE]);
    report_bandwidth("memcpy of 256 MiB, one core", COPY_SIZE, || {
        black_box(&mut target).copy_from_slice(black_box(&source));
        Ok(())
    })
}

/// Returns `size` bytes of `buffer` that start at a page boundary. It needs a page to spare.
fn get_aligned_slice(buffer: &mut [u8], size: usize) -> &mut [u8] {
    let offset = buffer.as_ptr().align_offset(PAGE_SIZE);
    &mut buffer[offset..][..size]
}

fn measure_disk(path: &Path) -> Result<()> {
    let cached = OsFileSystem.open(path, OpenMode::CreateNew)?;
    let direct = &OsFileSystem.open(path, OpenMode::Direct)?;
    let mut random = Random::new(1, Stream::Words, 0);
    // A disk could compress or skip constant bytes.
    let bytes: Vec<_> = (0..TRANSFER_SIZE + PAGE_SIZE).map(|_| random.draw_u64() as u8).collect();
    for (name, step) in [("append", PAGE_SIZE as u64), ("overwrite", 0)] {
        let mut offset = 0;
        report_latency(&format!("4 KiB {name} and fdatasync"), || {
            cached.write_all_at(&bytes[..PAGE_SIZE], offset)?;
            offset += step;
            Ok(cached.sync_data()?)
        })?;
    }

    direct.allocate(0..FILE_SIZE as u64)?;
    let mut buffers = vec![bytes; QUEUE_DEPTH];
    for (name, is_write) in [("write and fdatasync", true), ("read", false)] {
        let transfer_part = |index: usize, buffer: &mut [u8]| {
            let offsets = (index * TRANSFER_SIZE..FILE_SIZE).step_by(QUEUE_DEPTH * TRANSFER_SIZE);
            let buffer = get_aligned_slice(buffer, TRANSFER_SIZE);
            Ok(offsets.map(|offset| offset as u64).try_for_each(|offset| match is_write {
                true => direct.write_all_at(buffer, offset),
                false => direct.read_exact_at(buffer, offset),
            })?)
        };
        report_bandwidth(&format!("Sequential direct {name}"), FILE_SIZE, || {
            let parts = buffers.iter_mut().enumerate();
            run_concurrently(parts.map(|(index, buffer)| move || transfer_part(index, buffer)))?;
            Ok(direct.sync_data()?)
        })?;
    }

    let page = get_aligned_slice(&mut buffers[0], PAGE_SIZE);
    std::io::copy(&mut std::fs::File::open(path)?, &mut std::io::sink())?;
    for (name, file) in [("cached", &cached), ("direct", direct)] {
        report_latency(&format!("Random 4 KiB read, {name}"), || {
            let index = random.draw_below((FILE_SIZE / PAGE_SIZE) as u64);
            Ok(file.read_exact_at(page, index * PAGE_SIZE as u64)?)
        })?;
    }
    Ok(())
}
