"""Pipelines of WASI commands, most of them with scratch files."""

import time

from lib import REPO, need, reference, run, until, write


def command(name, source):
    """Builds a WASI command with the SDK's compiler."""
    write(f"{name}.c", source)
    run(REPO / "sdk/wasi/cc", f"{name}.c", "-o", f"{name}.wasm")


SPOOL = r"""#include <stdio.h>
#include <stdlib.h>
// Writes a scratch file of so many MiB, computes for so many rounds, and prints a sum of what it reads back.
int main(int count, char **arguments) {
    static unsigned long long block[8192], sum;
    unsigned long long state = atoi(arguments[1]) + 1;
    FILE *file = tmpfile();
    for (int left = 16 * atoi(arguments[2]); left; left--) {
        for (int at = 0; at < 8192; at++) block[at] = state = state * 6364136223846793005 + 1;
        fwrite(block, 1, sizeof block, file);
    }
    for (long long left = atoll(arguments[3]); left; left--) sum = (sum ^ sum >> 29) * 6364136223846793005 + left;
    rewind(file);
    while (fread(block, 1, sizeof block, file)) sum = sum * 31 + block[17];
    printf("%llu\n", sum);
}
"""


def spooling_pipeline(scratch_mib):
    """Writes p.toml: eight unsealed tasks of about half a second, each with a scratch file. Returns its true root."""
    command("spool", SPOOL)
    write("p.toml", '[[stage]]\nname = "s"\ncommand = ["spool.wasm", "{task}", "20", "300000000"]\ntasks = 8\n'
          f'scratch_mib = {scratch_mib}\nfiles = ["out/{{}}"]\n')
    return reference("--pipeline", "p.toml")


def switch_off_briefly(grid, job, count):
    """Once audits are under way, kills so many workers, and starts them again after 10 s."""
    need(until(lambda: grid.status(job)["progress"]["committed"] >= 6, 90, 0.05), "no task was finished")
    time.sleep(0.3)
    gone = grid.role("worker")[:count]
    grid.kill(*gone)
    time.sleep(10)
    grid.start(*gone)
