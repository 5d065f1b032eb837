# Harvest load on 1,000 peers

## Variants on one ring
