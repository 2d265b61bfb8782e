# A raised retention brought back times with holes, in silence

**Found by.** An outside test of leads from the code.

**How it showed.** Two services had ten lines of a second that expired. After the retention was raised, a count had one service's ten and none of the other's, with no warning.

**Cause.** A file goes only once all of its records have expired, and the map forgot how high the floor had been.

**Fix.** The map keeps its former floor until the floor has passed it again. A read or a survey of the times between notes it, if an epoch has been dropped or one of its databases has ever removed records. The reply then has a warning.

The deleted records cannot be brought back. Hiding the rest would also hide whatever is imported into those times. Warning by the map alone would mark a year of history in every new cluster that raises its retention for an import.

**Test.** `times_that_a_raised_retention_brings_back_come_with_a_warning_if_records_were_deleted` fails on 0.6.0.

**Cost.** Until an epoch is dropped, a read of those times also asks for their databases' changes. A retention that 0.6.0 raised left no trace, and gives no warning. Nor does importing the lost records again end one.
