"""A pipeline whose stages write as much as a script asks."""
from lib import REPO, reference, run, write


def brief(status):
    """Each stage's committed, proven and all tasks, and the work that was done again."""
    stages = zip(status["stages"], (status.get("activity") or {}).get("stages") or [])
    counts = " ".join(f"{it['name']}={it['committed']}/{now['proven']}/{it['tasks']}" for it, now in stages)
    return f"{status['phase']} {counts} " + " ".join(f"{key}={status['progress'][key]}" for key in ("runs", "regenerated", "notary_runs"))


KERNEL = r"""#include "assay.h"
static uint64_t words[4096];
// Hashes its inputs, and writes `params` bytes that follow from them, spread over its consumers. Each file gets the hash.
KERNEL(k) {
    char text[20];
    uint64_t hash = task + 1, bytes = 0;
    for (uint32_t n = assay_params(text, sizeof text), i = 0; i < n; i++) bytes = bytes * 10 + text[i] - '0';
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t n; (n = assay_read(input, words, sizeof words));)
            for (uint32_t i = 0; i < n / 8; i++) hash = hash * 31 + words[i];
    for (uint32_t to = 0; to < consumers; to++)
        for (uint64_t left = bytes / 8 / consumers, n; left; left -= n) {
            n = left < 4096 ? left : 4096;
            for (uint32_t i = 0; i < n; i++) words[i] = hash = hash * 6364136223846793005 + 1;
            assay_write(to, words, n * 8);
        }
    for (uint32_t to = consumers; to < assay_outputs(); to++) assay_write(to, &hash, 8);
}
"""


def pipeline(name, *stages):
    """Writes a pipeline with no input, and returns its true root. A stage is (tasks, edge, bytes that they write in all)."""
    write("k.c", KERNEL)
    run(REPO / "sdk/c/build", "k.c")
    text = ""
    for at, (tasks, edge, total) in enumerate(stages):
        text += f'[[stage]]\nname = "s{at}"\nfunction = "k"\nmodule = "k.wasm"\ntasks = {tasks}\nparams = "{int(total / tasks)}"\noutput_mib = 64\n'
        text += f'edge = "{edge}"\n' if edge else ""
    write(name, text + 'files = ["out/{}"]\n')
    return reference("--pipeline", name)


UNAUDITED = ["--risk", 0.5, "--hostile-share", 0.000001]
