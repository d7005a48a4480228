"""The #SBATCH and #PBS lines that users add to a job."""

import re


def sets_job_name(directive: str) -> bool:
    """recell finds its jobs by their names. SLURM's -N, unlike that of PBS, takes a number."""
    return re.search(r"(^|\s)(-J|--job-name|-N +[^\d ])", directive) is not None
