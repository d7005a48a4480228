"""Primary-backup replication of partitions, and its reconfiguration."""
