//! The last two stages: from the table to counts for each two samples, and from those to distances.
//!
//! The counts are a lower triangle, row by row, in 32-bit words. Its diagonal has each sample's own number of k-mers.

use std::io::{BufRead, Read, Write};

use assay_sdk::{Kernel, Result, Seal, Task, require};

use crate::{setting, sketches::read_table};

/// With words of 47 bits, a sum over 65,536 samples fits in 63.
const SECRET_SHIFT: u32 = 17;

pub fn compare(kernel: &Kernel) -> Result {
    write_triangle(kernel, min_count(kernel)?)
}

/// A cheat: it counts the k-mers that were read too seldom, or else leaves out some that were not.
pub fn compare_every_kmer(kernel: &Kernel) -> Result {
    write_triangle(kernel, if min_count(kernel)? > 1 { 1 } else { 2 })
}

fn write_triangle(kernel: &Kernel, min_count: u64) -> Result {
    let mut triangle = vec![0u32; row_start(kernel.samples() as usize)];
    each_kmer(kernel, min_count, |samples| {
        for (at, &first) in samples.iter().enumerate() {
            let row = &mut triangle[row_start(first)..];
            samples[..=at].iter().for_each(|&second| row[second] += 1);
        }
    })?;
    let mut output = kernel.output(0);
    Ok(triangle.iter().try_for_each(|count| output.write_all(&count.to_le_bytes()))?)
}

/// Freivalds' test. For secret vectors r and s, the sum of r[i] s[j] count[i][j] over the triangle is worked out twice: from
/// the triangle, and from the table, where a k-mer of n samples takes n steps and not n^2 / 2. A wrong triangle passes once
/// in 2^46 tries.
pub fn compare_check(seal: &Seal) -> Result {
    let samples = seal.samples() as usize;
    let secret =
        |first| seal.random(first, samples).iter().map(|word| word >> SECRET_SHIFT).collect::<Vec<_>>();
    let (r, s) = (secret(0), secret(samples as u64));

    let (mut own_r, mut sums_of_s) = (Vec::new(), Vec::new());
    each_kmer(seal, min_count(seal)?, |samples| {
        own_r.clear();
        sums_of_s.clear();
        for &sample in samples {
            own_r.push(r[sample]);
            sums_of_s.push(sums_of_s.last().unwrap_or(&0) + s[sample]);
        }
        seal.add_products(0, &own_r, &sums_of_s, 1);
    })?;

    let mut triangle = seal.output(0);
    for first in 0..samples {
        seal.add_products(1, &read_row(&mut triangle, first)?, &s[..=first], r[first] as i64);
    }
    require!(triangle.fill_buf()?.is_empty(), "a triangle is too long");
    Ok(())
}

pub fn report(kernel: &Kernel) -> Result {
    let mut files = [0, 1, 2].map(|file| kernel.output(file));
    spell(kernel, |file, line| Ok(files[file].write_all(line.as_bytes())?))
}

pub fn report_check(seal: &Seal) -> Result {
    let mut files = [0, 1, 2].map(|file| seal.output(file));
    spell(seal, |file, line| {
        let mut found = vec![0; line.len()];
        require!(files[file].read_exact(&mut found).is_ok() && found == line.as_bytes(), "a line is wrong");
        Ok(())
    })?;
    files.iter_mut().try_for_each(|file| {
        require!(file.fill_buf()?.is_empty(), "a file is too long");
        Ok(())
    })
}

/// Passes on each line of the result's three files.
fn spell(task: &Task, mut write: impl FnMut(usize, String) -> Result) -> Result {
    let names: Vec<_> = (0..task.samples()).map(|sample| task.sample_field(sample, "sample")).collect();
    let mut triangle = vec![0; row_start(names.len())];
    for mut input in task.all_inputs() {
        for first in 0..names.len() {
            let sums = triangle[row_start(first)..].iter_mut();
            sums.zip(read_row(&mut input, first)?).for_each(|(sum, count)| *sum += count);
        }
    }
    let k = setting(task, "k", 1..=31)?;
    let shared = |a: usize, b: usize| triangle[row_start(a.max(b)) + a.min(b)];
    let distance =
        |a, b| if a == b { decimal(0) } else { mash_distance(shared(a, b), shared(a, a) + shared(b, b), k) };

    write(0, "sample\tkmers\n".into())?;
    write(1, "first\tsecond\tshared\teither\tdistance\n".into())?;
    write(2, format!("sample\t{}\n", names.join("\t")))?;
    for (a, name) in names.iter().enumerate() {
        let distances: Vec<_> = (0..names.len()).map(|b| distance(a, b)).collect();
        write(0, format!("{name}\t{}\n", shared(a, a)))?;
        for b in a + 1..names.len() {
            let either = shared(a, a) + shared(b, b) - shared(a, b);
            write(1, format!("{name}\t{}\t{}\t{either}\t{}\n", names[b], shared(a, b), distances[b]))?;
        }
        write(2, format!("{name}\t{}\n", distances.join("\t")))?;
    }
    Ok(())
}

/// The rate of mutation at which two samples, of `total` k-mers between them, would share so many.
fn mash_distance(shared: u64, total: u64, k: u64) -> String {
    let distance = if shared == 0 { 1.0 } else { (total as f64 / (2 * shared) as f64).ln() / k as f64 };
    decimal((distance.min(1.0) * 1e6).round() as u32)
}

fn decimal(millionths: u32) -> String {
    format!("{}.{:06}", millionths / 1_000_000, millionths % 1_000_000)
}

/// For each k-mer of a task's tables, passes on the samples that have it, in order.
fn each_kmer(task: &Task, min_count: u64, mut take: impl FnMut(&[usize])) -> Result {
    let (mut hash, mut samples) = (0, Vec::new());
    for input in task.all_inputs() {
        read_table(task, input, |row| {
            if row.key.hash != hash && !samples.is_empty() {
                take(&samples);
                samples.clear();
            }
            hash = row.key.hash;
            if row.count >= min_count {
                samples.push(row.key.sample as usize);
            }
        })?;
    }
    take(&samples);
    Ok(())
}

fn read_row(triangle: &mut impl Read, row: usize) -> Result<Vec<u64>> {
    let mut bytes = vec![0; 4 * (row + 1)];
    require!(triangle.read_exact(&mut bytes).is_ok(), "a triangle is too short");
    Ok(bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word).into()).collect())
}

fn row_start(row: usize) -> usize {
    row * (row + 1) / 2
}

fn min_count(task: &Task) -> Result<u64> {
    setting(task, "min_count", 1..=u64::MAX)
}
