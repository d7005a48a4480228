"""The fork server and the task processes that it forks. Nothing here imports asyncio."""
