# Stalls of single processes at the full rate

## Question

Earlier traces had a quarter of the load. At the full rate, which takes a 32-core machine, how many reads does a stop of 20 ms delay for each kind of
process, what do they wait for, and which change removes them?

The second question is what each candidate gains by itself, when a stop follows other stops.
