#!/usr/bin/env python3
"""Cuts a reference into seeds that do not overlap, and sorts them.

usage: index.py REFERENCE.fa[.gz]    writes the side inputs reference.names and reference.seeds
"""
import gzip
import re
import struct
import sys

SEED_BASES = 31
FORWARD, COMPLEMENT = str.maketrans("ACGT", "0123"), str.maketrans("ACGT", "3210")


def seeds(bases):
    for seed in re.findall(f"[ACGT]{{{SEED_BASES}}}", bases.upper()):
        yield int(min(seed.translate(FORWARD), seed[::-1].translate(COMPLEMENT)), 4)


def main(path):
    with (gzip.open if path.endswith(".gz") else open)(path, "rt", encoding="utf-8-sig", newline="") as file:
        text = file.read()
    if re.search(r"\r[ \t]*\S", text):
        sys.exit(f"{path} has a carriage return within a line")
    if re.search("^\ufeff?[;#].*>", text, flags=re.MULTILINE):
        sys.exit(f"{path} has a header within a comment; were files joined without a line end?")
    # Files that were joined may each have had a byte order mark.
    text = re.sub("^\ufeff?[;#].*", "", text, flags=re.MULTILINE)
    before, *records = re.split("^>", re.sub("^\ufeff", "", text, flags=re.MULTILINE), flags=re.MULTILINE)
    records = [record.partition("\n") for record in records]
    if before.strip() or not records:
        sys.exit(f"{path} is not FASTA")
    entries = set()
    for number, (header, _, lines) in enumerate(records):
        if not header.strip():
            sys.exit(f"{path} has a sequence with no name")
        if ">" in lines:
            sys.exit(f"{path} has a header among the bases of {header.strip()}; were files joined without a line end?")
        if "\0" in header:
            sys.exit(f"{path} has zero bytes; is it unfinished?")
        if junk := re.search(r"[@;#]|^\+|[^\t\r\n -~]", lines, flags=re.MULTILINE):
            sys.exit(f"{path} has {junk[0]!r} among the bases of {header.strip()}; was it joined to FASTQ, or to something else?")
        entries.update((seed, number) for seed in seeds("".join(lines.split())))
    with open("reference.names", "w") as file:
        file.writelines(header.split()[0] + "\n" for header, _, _ in records)
    with open("reference.seeds", "wb") as file:
        file.writelines(struct.pack(">QI", *entry) for entry in sorted(entries))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
