"""Certificates, keys and TLS: who may talk to whom."""
