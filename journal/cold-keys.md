# What waits for the disk holds nothing
