# Draws the plot of journal/figures-of-release-0.1.md: gnuplot journal/images/wait-against-load.gnuplot
set terminal svg size 720,400 font "sans,13" background "white"
set output "journal/images/wait-against-load.svg"
set xlabel "Committed transactions a second"
set ylabel "Submission to commit, ms"
set logscale y
set xrange [0:30000]
set grid
set key bottom right

# Committed rate, p50 and p99: the middle run, where there were several.
$pledger << END
2000 20 48
5010 23 39
9976 33 73
19996 57 148
28245 220 2445
END
$etcd << END
1000 35 303
2000 50 262
4782 1101 3443
5075 1976 5789
5423 916 4476
END

plot $pledger using 1:3 with linespoints linewidth 2 linecolor "#1f5fa8" pointtype 7 title "pledger p99", \
     $pledger using 1:2 with linespoints dashtype 2 linecolor "#1f5fa8" pointtype 6 title "pledger p50", \
     $etcd using 1:3 with linespoints linewidth 2 linecolor "#b5541c" pointtype 5 title "etcd p99", \
     $etcd using 1:2 with linespoints dashtype 2 linecolor "#b5541c" pointtype 4 title "etcd p50"
