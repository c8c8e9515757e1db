#!/usr/bin/env python3
"""Makes up a reference and reads, and screens them with none of the pipeline's code.

usage: sample.py REFERENCE_BASES READS    writes reference.fa.gz, reads.fq.gz and expected.tsv
"""
import gzip
import random
import sys

SEED_BASES, READ_BASES = 31, 150


def random_bases(count):
    return "".join(random.choices("ACGT", k=count))


def other_strand(bases):
    return bases[::-1].translate(str.maketrans("ACGT", "TGCA"))


def make_read(source):
    start = random.randrange(len(source) - READ_BASES)
    bases = list(source[start : start + READ_BASES].upper())
    for _ in range(random.randrange(6)):
        bases[random.randrange(READ_BASES)] = random.choice("ACGTN")
    return random.choice([str, other_strand])("".join(bases))


def screen(reference, reads):
    words = [[read[at : at + SEED_BASES] for at in range(READ_BASES - SEED_BASES + 1)] for read in reads]
    unmatched = set(range(len(reads)))
    for name, bases in reference.items():
        seeds = set()
        for run in bases.upper().split("N"):
            seeds.update(run[at : at + SEED_BASES] for at in range(0, len(run), SEED_BASES))
        seeds |= set(map(other_strand, seeds))
        matched = {read for read, of_read in enumerate(words) if not seeds.isdisjoint(of_read)}
        unmatched -= matched
        yield name, len(matched)
    yield "*", len(unmatched)


def main(reference_bases, read_count):
    random.seed(1)
    tenth = reference_bases // 10
    host, shared = random_bases(7 * tenth), random_bases(tenth // 2)
    reference = {
        "host": host + "N" * 50 + shared.lower(),
        "plasmid": shared + random_bases(tenth // 2),
        "phage": random_bases(tenth),
        "absent": random_bases(tenth // 2),
    }
    sources = [reference["host"], reference["plasmid"], reference["phage"], random_bases(tenth)]
    reads = [make_read(source) for source in random.choices(sources, [6, 1, 1, 2], k=read_count)]

    with gzip.open("reference.fa.gz", "wt", compresslevel=1) as file:
        for name, bases in reference.items():
            file.write(f">{name} made up\n")
            file.writelines(bases[at : at + 70] + "\n" for at in range(0, len(bases), 70))
    with gzip.open("reads.fq.gz", "wt", compresslevel=1) as file:
        file.writelines(f"@{number}\n{read}\n+\n{'I' * READ_BASES}\n" for number, read in enumerate(reads))
    with open("expected.tsv", "w") as file:
        file.writelines(f"{name}\t{count}\n" for name, count in screen(reference, reads))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(int(sys.argv[1]), int(sys.argv[2]))
