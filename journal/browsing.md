# Browsing a catalog
