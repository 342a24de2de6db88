# Open differences between the engine and the oracle of the merge rules
