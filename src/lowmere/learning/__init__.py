"""What is learned: the model, local training and aggregation. It can't bypass the check. No I/O."""
