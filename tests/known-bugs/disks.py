"""Input of a known size, and the room that disks have for it."""



def random_reads(name, bases, genome, seed=1):
    """FASTA of about so many bases, in long reads from a random genome of this length. The genome decides the result's size."""
    import random
    draw = random.Random(seed)
    text = draw.randbytes(genome).translate(b"ACGT" * 64)
    with open(name, "wb") as file:
        for number in range(bases // 5000):
            at = draw.randrange(genome - 5000)
            file.write(b">%d\n%s\n" % (number, text[at:at + 5000]))
    return name


def unrelated_reads(name, bases, seed=1):
    """FASTA in which no k-mer is seen twice. With `--min-count 1` its result has about a byte for each base."""
    import random
    draw = random.Random(seed)
    with open(name, "wb") as file:
        for number in range(bases // 5000):
            file.write(b">%d\n%s\n" % (number, draw.randbytes(5000).translate(b"ACGT" * 64)))
    return name
