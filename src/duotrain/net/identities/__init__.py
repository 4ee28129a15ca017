"""A party's keys, certificates and signatures."""
