//! The limits on standing deletions. Every node holds them all, and compiles a tenant's to try
//! them on its late records.

use treering_core::{
    Error, KeyRange, Result, Tenant,
    policy::{Deletion, Policy},
    wire,
};

const MAX_COUNT: usize = 1000;
const MAX_MIB: usize = 1;
const MAX_COMPILED_MIB: usize = 24;
const MAX_CLUSTER_MIB: usize = 16;

/// Checks a policy to which a deletion of `tenant` has just been added.
pub fn check(policy: &Policy, tenant: &Tenant) -> Result<()> {
    let of_tenant = &policy.terms(tenant).deletions;
    let all = policy.all_terms().flat_map(|terms| &terms.deletions);
    let limit = if of_tenant.len() > MAX_COUNT || wire::encode(of_tenant).len() > MAX_MIB << 20 {
        format!("a tenant may have {MAX_COUNT} deletions, of {MAX_MIB} MiB in all")
    } else if of_tenant.iter().map(|deletion| deletion.compiled_bytes).sum::<usize>()
        > MAX_COMPILED_MIB << 20
    {
        format!("the patterns of a tenant's deletions may compile to {MAX_COMPILED_MIB} MiB in all")
    } else if all.map(asked_bytes).sum::<usize>() > MAX_CLUSTER_MIB << 20 {
        format!("all tenants' deletions may have {MAX_CLUSTER_MIB} MiB of queries and trace ids")
    } else {
        return Ok(());
    };
    Err(Error::Limit(format!("{limit}, until their records expire")))
}

fn asked_bytes(deletion: &Deletion) -> usize {
    let traces: usize = deletion.subjects.iter().map(|subject| subject.traces.ranges().len()).sum();
    deletion.query.len() + traces * size_of::<KeyRange>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_has_room_for_its_full_count_of_usual_deletions() {
        for filter in ["|= `someone.else@example.com`", r"|~ `user=(1234567|7654321)\b`"] {
            let subject =
                treering_logql::subject(&format!("{{app=`a`}} {filter}"), &Default::default());
            let bytes = subject.unwrap().fields[0].compiled_bytes();
            println!("{filter} compiles to {bytes} bytes");
            assert!(bytes > 0 && bytes * MAX_COUNT <= MAX_COMPILED_MIB << 20);
        }
    }
}
