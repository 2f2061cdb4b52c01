# Rehearsing the installed nodes on our switch
