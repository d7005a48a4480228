"""The preload servers, which import modules once and fork the cell processes of later runs."""
