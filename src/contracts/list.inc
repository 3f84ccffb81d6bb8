// The contracts that this program knows, one a line. Each is the folder of that name beside this file.
PLEDGER_CONTRACT(pool)
PLEDGER_CONTRACT(auction)
PLEDGER_CONTRACT(pledge)
