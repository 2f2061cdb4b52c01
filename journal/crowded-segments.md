# Crowded segments
