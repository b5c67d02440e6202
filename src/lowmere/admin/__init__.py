"""What the operator uses: the API, the dashboard, monitoring, and starting a replica."""
