# Draws the plot of docs/performance.md: gnuplot bench/wait-against-load.gnuplot
set terminal svg size 720,400 font "sans,13" background "white"
set output "docs/images/wait-against-load.svg"
set xlabel "Committed transactions a second"
set ylabel "Submission to commit, ms"
set logscale y
set xrange [0:25000]
set grid
set key bottom right

# Committed rate, p50 and p99.
$pledger << END
2000 28 52
5000 50 167
10000 67 230
19400 297 5093
23600 542 16528
END
$etcd << END
2000 48 254
4000 107 365
5600 385 1360
6550 648 2733
END

plot $pledger using 1:3 with linespoints linewidth 2 linecolor "#1f5fa8" pointtype 7 title "pledger p99", \
     $pledger using 1:2 with linespoints dashtype 2 linecolor "#1f5fa8" pointtype 6 title "pledger p50", \
     $etcd using 1:3 with linespoints linewidth 2 linecolor "#b5541c" pointtype 5 title "etcd p99", \
     $etcd using 1:2 with linespoints dashtype 2 linecolor "#b5541c" pointtype 4 title "etcd p50"
