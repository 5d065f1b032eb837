# Where the time goes

## The question

One machine has neither the disk for 250 million realistic rows nor separate hosts to lose. Do 200 ranges of 1.25M rows load, answer at harvest load and
repair themselves on small machines, and what limits each phase? A rehearsal with a tenth of the machines and rows comes first.
