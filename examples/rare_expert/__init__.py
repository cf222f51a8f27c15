"""The rare-expert experiment: three small clinics among many large sites. See README.md."""
