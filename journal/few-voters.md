# Few voters
