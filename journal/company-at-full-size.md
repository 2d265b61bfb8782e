# A real company's shape at full size

**The question for separate machines.** The wide shape has Larkspur's rates from 90M series in 1,000 tenants, with small senders, deploys, more rules, look-ups and whole dashboards. On a3b33d0d, 24 writers acknowledged only 55% of its records.
Do 18 writers of 4 cores in three zones carry it now, also when a zone is lost, and if not, what gives way? Its tables alone would fill one machine of 32 cores.
