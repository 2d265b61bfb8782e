"""A stuck cache disk should cost only speed. It needs a C compiler, and $TMPDIR on a disk.

New files wait in memory for the disk, up to 192 MiB whatever --memory is.
"""

import random
import subprocess

from lab import Lab, call, expect_failure
from loads import PUSH, judge_idle_node, noise, repeat_for

STUCK = b"""
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(int fd) {
    struct stat file;
    while (fd > 2 && fstat(fd, &file) == 0 && S_ISREG(file.st_mode)) sleep(1);
}
ssize_t write(int fd, const void *bytes, size_t count) {
    stall(fd);
    return syscall(SYS_write, fd, bytes, count);
}
ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t at) {
    stall(fd);
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
"""


def trial(lab: Lab) -> tuple[bool, str]:
    library = f"{lab.folder}/stuck.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=STUCK, check=True)
    lab.env |= {"LD_PRELOAD": library, "TMPDIR": str(lab.folder)}
    [node] = lab.start_nodes(1, "--memory=256MiB", "--cache-disk-size=1GiB")
    repeat_for(60, 4, lambda: call(node, PUSH, noise(f"s{random.randrange(8)}", 400)))
    return judge_idle_node(node, 400)


expect_failure(trial)
