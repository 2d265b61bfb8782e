//! Each tenant's attribute names, services, operations and short lists of values, kept in every file and rolled up with
//! the trace index. Jaeger and Grafana ask for them with no time range.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use treering_columns::{Effort, Encoder, decode_bytes};
use treering_core::{Extent, FileBuilder, FileMeta, Result, Tenant, wire};
use treering_files::{Files, Weigh};

use crate::{
    Field, Filter, Place, Value, Values,
    summary::Summary,
    value::{Type, put_number_bytes, raw_elements},
    values::Interner,
};

/// Past these, names probably contain ids. They are then not listed, and readers scan instead.
const MAX_OPERATIONS_PER_SERVICE: usize = 5000;
const MAX_ENTRIES_PER_TENANT: usize = 1 << 20;
/// Bound the listed text of a service's operations, and of a whole file. Past them, readers scan.
const MAX_SERVICE_BYTES: usize = 1 << 20;
const MAX_TEXT_BYTES: usize = 32 << 20;
/// Bound the listed values of one field, and of all of a tenant's fields. Past them, readers scan.
pub(crate) const MAX_LIST_BYTES: usize = 256 << 10;
pub(crate) const MAX_LISTS_BYTES: usize = 2 << 20;
const ENTRY_BYTES: usize = 96;
const PARALLEL_READS: usize = 4;

/// Span names and kinds, or `None` if there are too many.
pub(crate) type Operations = Option<BTreeSet<(String, i64)>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TenantNames {
    pub fields: BTreeSet<Field>,
    /// By a resource's values for `service.name`, in the form of an array's elements.
    pub services: BTreeMap<Vec<u8>, Operations>,
    /// All the values of some fields. They are stored after the rest, since format 2 has none.
    #[serde(skip)]
    pub values: BTreeMap<Field, Values>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Names {
    /// A tenant with too many names has `None`.
    tenants: BTreeMap<Tenant, Option<TenantNames>>,
    /// Of what has been added.
    #[serde(skip)]
    text_bytes: usize,
}

impl Names {
    pub async fn read(files: &Files, file: &FileMeta) -> Result<Arc<Self>> {
        let Some(extent) = Summary::of(files, file)?.names else { return Ok(Arc::default()) };
        files.decoded(file, extent, |bytes| Self::decode(&decode_bytes(&mut &bytes[..])?)).await
    }

    fn decode(stored: &[u8]) -> Result<Self> {
        let (mut all, rest) = wire::take::<Self>(stored)?;
        let lists: Vec<_> = if rest.is_empty() { Vec::new() } else { wire::decode(rest)? };
        all.tenants
            .values_mut()
            .flatten()
            .zip(lists)
            .for_each(|(names, lists)| names.values = lists);
        Ok(all)
    }

    /// Gives a tenant, whose other names have all been added, its lists of values.
    pub fn set_values(&mut self, tenant: &Tenant, values: BTreeMap<Field, Values>) {
        if let Some(Some(names)) = self.tenants.get_mut(tenant) {
            names.values = values;
        }
    }

    pub async fn union(files: &Files, inputs: &[&FileMeta]) -> Result<Self> {
        let mut all = Self::default();
        for inputs in inputs.chunks(PARALLEL_READS) {
            for names in try_join_all(inputs.iter().map(|file| Self::read(files, file))).await? {
                names.tenants.iter().for_each(|(tenant, names)| all.add(tenant, names.as_ref()));
            }
        }
        Ok(all)
    }

    /// Says of some tenants that their names are not listed here.
    pub fn unlisting(mut self, is_meant: impl Fn(&Tenant) -> bool) -> Self {
        self.tenants.iter_mut().filter(|entry| is_meant(entry.0)).for_each(|entry| *entry.1 = None);
        self
    }

    pub fn listed_tenants(&self) -> Vec<Tenant> {
        self.tenants.iter().filter(|entry| entry.1.is_some()).map(|entry| entry.0.clone()).collect()
    }

    pub fn write(&self, effort: Effort, file: &mut FileBuilder) -> Extent {
        let mut block = Vec::new();
        let lists = Vec::from_iter(self.tenants.values().flatten().map(|names| &names.values));
        Encoder::new(effort).bytes(&wire::encode(&(self, lists)), &mut block);
        file.push(&block)
    }

    /// `None` if the tenant's names are not listed.
    pub fn of(&self, tenant: &Tenant) -> Option<&TenantNames> {
        static NO_SPANS: TenantNames = TenantNames {
            fields: BTreeSet::new(),
            services: BTreeMap::new(),
            values: BTreeMap::new(),
        };
        self.tenants.get(tenant).map_or(Some(&NO_SPANS), Option::as_ref)
    }

    pub fn add(&mut self, tenant: &Tenant, more: Option<&TenantNames>) {
        let listed =
            self.tenants.entry(tenant.clone()).or_insert_with(|| Some(TenantNames::default()));
        self.text_bytes -= listed.as_ref().map_or(0, TenantNames::text_bytes);
        *listed = listed.take().zip(more).and_then(|(mut names, more)| {
            names.add_values(more);
            extend(&mut names.fields, &more.fields);
            for (service, more) in &more.services {
                let operations =
                    names.services.entry(service.clone()).or_insert(Some(BTreeSet::new()));
                *operations = operations.take().zip(more.as_ref()).and_then(|(mut known, more)| {
                    extend(&mut known, more);
                    (known.len() <= MAX_OPERATIONS_PER_SERVICE
                        && text_bytes(&known) <= MAX_SERVICE_BYTES)
                        .then_some(known)
                });
            }
            let text_bytes = self.text_bytes + names.text_bytes();
            let fits =
                names.entry_count() <= MAX_ENTRIES_PER_TENANT && text_bytes <= MAX_TEXT_BYTES;
            fits.then(|| (self.text_bytes = text_bytes, names).1)
        });
    }
}

fn text_bytes(operations: &BTreeSet<(String, i64)>) -> usize {
    operations.iter().map(|(name, _)| name.len()).sum()
}

fn extend<T: Clone + Ord>(set: &mut BTreeSet<T>, more: &BTreeSet<T>) {
    set.extend(more.difference(set).cloned().collect::<Vec<_>>());
}

impl Weigh for Names {
    fn weight_bytes(&self) -> usize {
        let each = self.tenants.values().flatten();
        each.map(|names| {
            ENTRY_BYTES * (1 + names.entry_count())
                + names.text_bytes()
                + names.values.values().map(Values::memory_bytes).sum::<usize>()
        })
        .sum()
    }
}

/// What is known of some spans: their service, and perhaps their name and kind.
#[derive(Clone, Copy)]
struct Outline<'a> {
    service: &'a [u8],
    operation: Option<&'a (String, i64)>,
}

impl Outline<'_> {
    /// Shows `visit` the field's values, or returns `None` if they are not known.
    fn visit(self, field: &Field, mut visit: impl FnMut(Type, &[u8])) -> Option<()> {
        match field.place {
            _ if field.is_service() => {
                raw_elements(self.service).take(1).for_each(|(k, v)| visit(k, v))
            }
            Place::Name => visit(Type::Str, self.operation?.0.as_bytes()),
            Place::Kind => {
                let mut bytes = Vec::new();
                put_number_bytes(&mut bytes, self.operation?.1 as u64);
                visit(Type::Int, &bytes);
            }
            _ => return None,
        }
        Some(())
    }

    /// `None` if that depends on more than is known.
    fn passes(self, filter: &Filter) -> Option<bool> {
        let decide = |branches: &[Filter], decisive: bool| {
            let mut verdict = Some(!decisive);
            for passes in branches.iter().map(|branch| self.passes(branch)) {
                match passes {
                    Some(passes) if passes == decisive => return Some(decisive),
                    other => verdict = other.and(verdict),
                }
            }
            verdict
        };
        match filter {
            Filter::All => Some(true),
            Filter::And(all) => decide(all, false),
            Filter::Or(any) => decide(any, true),
            Filter::Field(field, test) => {
                let mut passes =
                    self.service.is_empty() && field.is_service() && test.passes_without(field);
                self.visit(field, |kind, bytes| passes |= test.passes(Value::read(kind, bytes)))?;
                Some(passes)
            }
            Filter::Duration { .. } | Filter::Root | Filter::Not(_) => None,
        }
    }
}

impl TenantNames {
    /// A field stays listed if each side lists it or lacks it, and there is room.
    fn add_values(&mut self, more: &Self) {
        let is_known =
            |field: &Field| more.values.contains_key(field) || !more.fields.contains(field);
        let new = more.values.keys().filter(|field| !self.fields.contains(field));
        self.values.extend(new.map(|field| (field.clone(), Values::default())));
        let mut lists = Vec::new();
        for (field, values) in self.values.iter().filter(|entry| is_known(entry.0)) {
            let mut all = Interner::default();
            [values].into_iter().chain(more.values.get(field)).for_each(|list| all.extend(list));
            lists.push((field.clone(), all.values));
        }
        lists.sort_by_key(|list| list.1.memory_bytes());
        let mut bytes = 0;
        let fits = |(_, values): &(Field, Values)| {
            bytes += values.memory_bytes();
            values.memory_bytes() <= MAX_LIST_BYTES && bytes <= MAX_LISTS_BYTES
        };
        self.values = lists.into_iter().take_while(fits).collect();
    }

    fn text_bytes(&self) -> usize {
        let services = self
            .services
            .iter()
            .map(|(name, operations)| name.len() + operations.as_ref().map_or(0, text_bytes));
        services.chain(self.fields.iter().map(|field| field.key.len())).sum()
    }

    fn entry_count(&self) -> usize {
        let operations = self.services.values().flatten().map(BTreeSet::len);
        self.fields.len() + self.services.len() + operations.sum::<usize>()
    }

    /// The field's values, with repeats, among the spans that pass `filter`, if names can tell.
    pub fn values(&self, field: &Field, filter: &Filter) -> Option<Values> {
        let mut values = Values::default();
        if !self.fields.contains(field) {
            return Some(values);
        } else if let (Some(listed), Filter::All) = (self.values.get(field), filter) {
            return Some(listed.clone());
        }
        let mut collect = |outline: Outline| match outline.passes(filter)? {
            true => outline.visit(field, |kind, bytes| _ = values.push(kind, bytes)),
            false => Some(()),
        };
        for (service, operations) in &self.services {
            if collect(Outline { service, operation: None }).is_none() {
                let mut operations = operations.as_ref()?.iter();
                operations
                    .try_for_each(|one| collect(Outline { service, operation: Some(one) }))?;
            }
        }
        Some(values)
    }
}
