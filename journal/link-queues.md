# Queues on links
