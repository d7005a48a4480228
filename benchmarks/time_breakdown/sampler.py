"""Prints this machine's cumulative counters as lines of JSON, ten times a second, until it is terminated.

python benchmarks/time_breakdown/sampler.py INTERFACE > ROLE.samples

A line is [time, busy CPU seconds, all CPU seconds, bytes sent, bytes received, seconds with disk requests].
"""

import json
import sys
import time

import psutil

SAMPLE_INTERVAL = 0.1

if __name__ == "__main__":
    while True:
        cpu = psutil.cpu_times()
        network = psutil.net_io_counters(pernic=True)[sys.argv[1]]
        disk_seconds = max(disk.busy_time for disk in psutil.disk_io_counters(perdisk=True).values()) / 1000
        busy_seconds = sum(cpu) - cpu.idle - cpu.iowait
        sample = (time.time(), busy_seconds, sum(cpu), network.bytes_sent, network.bytes_recv, disk_seconds)
        print(json.dumps([round(number, 3) for number in sample]), flush=True)
        time.sleep(SAMPLE_INTERVAL)
